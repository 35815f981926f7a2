# A node that stalls turns its queue of handshakes away

Bug: N144

Found by: a run of a stampede on thin links; by whom is not recorded.

Fixed: the queue waits, unless the node [tells its devices to leave](../decisions/relays-compare-delays.md). See the end.

**How it showed.** In [one run of a stampede](../decisions/handshakes-are-paced.md) on links of 7,000 packets a second, relays that stalled turned their queues away. Three others got 5,000 devices each while six stood empty, and delivery p99 was 96 s.
That run has not been repeated, but the test below shows that a gateway still does this. It breaks the rule that [nothing that a node does when it is late may add to the load](../../ARCHITECTURE.md#under-stress).

**Cause.** A [stalled node](../decisions/a-stalled-node-keeps-its-devices.md) may have missed a revocation, so it accepts no Hello. As the stall begins, its gateways refuse every session that is not open, and that includes those whose handshakes have not begun.
They do so even when all nodes share the stall, and it is over before devices are told of it.

**Why it stayed open.** Refusing each one only when its turn comes would drain the queue into the other relays all the same, so the queue would have to stand still during a stall.
But a queued device has been shown a sign of life, and waits 3 s, or 24 s if its user is not waiting, before it dials another relay. A node that really is cut off would hold its queue for that long, and on a full link a node cannot tell which case it is in.
Which is worse can be judged only on thin links under a stampede. The simulator does not pace handshakes.

**The fix.** A node can tell after all: on a link that is only full, heartbeats still come, if late. So it turns its queue away only when it tells its connected devices to leave, and then names a relay for each.
In any other stall the TLS handshakes go on at their pace, and only the Challenge and the Ready wait for the stall to end.

**Tests.** `a_stall_that_goes_unmentioned_keeps_the_queue_of_handshakes` was an expected failure, in which all 20 queued sessions were refused. `a_stalled_node_neither_challenges_nor_accepts_those_that_wait_until_it_resumes` checks that waiting gives nothing away.
