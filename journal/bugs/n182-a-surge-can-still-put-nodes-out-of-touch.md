# A surge on thin links can still put nodes out of touch

Bug: N182

Found by: the author of the fix of N161, when an unrelated change made a test fail.

Fixed: [a shard's window holds from its first byte](../decisions/one-limiter-for-each-resource.md). See the end.

**How it showed.** Raising the sequencer's format number by one made [N106](n106-a-surge-put-every-relay-out-of-touch.md)'s test fail, with some node out of touch for 0.3 s after the surge. With the number as it was, 11 of the seeds from 1 to 20 failed too,
and in the worst some node was out of touch for about 30 s. Every message was saved in all of them. So that test passes by its seed, and N106's fix is only partial.

**Cause.** Our first guess was that N106's limit begins too late, when the link already holds many seconds of the log. That is the lesser part. A trace of seed 1 showed the first leader's limit holding from 1.5 s, with 480 KB
uncommitted. But its late heartbeats then cost it the lead. Its successor had an idle link, so no limit, and let in every device's backlog: 1 MB in a second. It lost the lead in turn. Six terms passed so.

**What was tried,** after later changes of format had made seed 1 fail too. A seed fails if any node is out of touch after the surge.

| Change | Seeds that fail |
|---|---|
| None | 13 of 20, for up to 29 s |
| A follower times its leader's heartbeats, and starts under the limit if it takes over | 0 of 30; then 3 of 200, for 0.1, 0.2 and 2.2 s |
| Appends of 16 KiB to a follower whose heartbeats queue for 100 ms | 7 of 30, for up to 18 s |
| Both | 1 of 30 |
| Either of those with the follower's timing, and the limit held for 15 s and not 5 | 0 of 30 |

We kept only the follower's timing. It adds no loop, and a failover from a leader whose heartbeats were prompt has no limit, as before. One from a leader whose heartbeats were late can now have senders wait for up to 5 s.
It was measured only in the simulator.

**What is left.** Nothing limits what the first leader lets in before its heartbeats are late. At sixteen times the capacity, four of eight seeds fail, and in one some node was out of touch for all of the 80 s that followed.

**Tests.** N106's test keeps its seed and its limit. A second allowed two failures in 19 seeds.
The expected failure, `a_surge_on_thin_links_leaves_the_nodes_in_touch_whatever_the_seed`, keeps its load and limits, and tries more seeds. We first gave it four times the load instead, which an independent review found less strict.

**The fix.** With the new window (`e81e3ad6`), the expected failure ran all of its 1,000 seeds and none failed. That took four minutes, so as a plain test it runs the first 64, or `SURGE_SEEDS` of them.
The test that allowed two failures in 19 of those seeds has gone. At sixteen times the capacity, `hawser-sim overload links 16 --seconds 4` leaves no node out of touch.
Forwarding then made single seeds fail again, until the window was made more cautious. The first 64 now pass, and the 1,000 have not been run to their end again.
