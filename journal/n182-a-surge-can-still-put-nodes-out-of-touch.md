# A surge on thin links can still put nodes out of touch

Bug: N182

Found by: the author of the fix of N161, when an unrelated change made a test fail.

Open: A surge of several times what thin links between relays can carry may leave some relays out of touch for up to half a minute after it ends, even with no fault; nothing is lost.

**How it showed.** Raising the sequencer's format number by one made [N106](n106-a-surge-put-every-relay-out-of-touch.md)'s test fail, with some node out of touch for 0.3 s after the surge. With the number as it was, 11 of the seeds from 1 to 20 failed too,
and in the worst some node was out of touch for about 30 s. Every message was saved in all of them. So that test passes by its seed, and N106's fix is only partial.

**Cause.** It was not traced. N106's limit begins only once heartbeats are late, and by then the links may hold many seconds of the log.

**Why it is not fixed.** It was found too late for an attempt of its own. Smaller frames and socket buffers, which bear on the same queues, [were tried and not kept](n131-catching-up-stopped-the-others-writes.md).

**Tests.** `a_surge_on_thin_links_leaves_the_nodes_in_touch_whatever_the_seed` is expected to fail. N106's test keeps its seed and its limit, so any change to the log's bytes may make it fail.
