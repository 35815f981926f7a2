# A lasting cut between two leaders held up revocations

Bug: N36

Found by: a run of the simulator; by whom is not recorded.

**How it showed.** In a simulated run, the link between two nodes of three failed for good. The third served all devices, but a revocation was never confirmed.

**Cause.** A group's leader learns of a revocation from the account's log, and the account's leader confirms it from the group's log. Each of the two nodes led one shard, with
the third as its majority, and neither heard the other's. Both knew that they were stalled, but that was no reason to hand over.

**Fix.** A leader that has been stalled for 15 s hands its shards to a node that serves.

**Cost.** A revocation can still wait for those 15 s. While such a cut lasts, a node that catches up is given its shards back, so they may move again. Each handover pauses a shard for a moment.

**Test.** `leaders_that_are_cut_from_each_other_for_good_still_learn_of_each_others_entries`.
