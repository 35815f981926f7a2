# A turn that went to a dead connection was held against its holder

Bug: N73

Found by: a run of the simulator with hostile members; by whom is not recorded.

**How it showed.** In seed 91200575 of `HAWSER_HARSH=gang --hostile`, an honest phone's rotation waited for over 10 s, while a hostile member committed several times a second.

**Cause.** The phone dialled again while it waited in the queue, and the leader sent its Turn to the old connection. The phone asked on the new one during its lease, but was not sent the Turn again. So the lease
lapsed, and its owner was benched, more than once. A benched person gets only turns that nobody else wants, and the hostile member wanted every one.

**Fix.** An Ask from another session of the holder has the Turn sent there, once. The lease is not extended, so a member that stalls gains no time by dialling again.

**Cost.** The leader keeps each Turn until it ends, and may send it twice.

A leader still cannot tell a phone that was away for a whole lease from one that stalls. After three such turns in a row its owner yields to everybody else for 16 s, as before.

**Test.** `a_turn_is_sent_once_more_to_a_holder_that_has_dialled_again`. The seed passes with the fix, and failed on the commit before it.

Checked independently, by reading: a Turn is repeated once, only to its holder and only during its lease. No fault was found.
The test was also run without the fix, and failed.
