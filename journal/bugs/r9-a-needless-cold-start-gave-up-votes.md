# A needless cold start gave up sound votes

Bug: R9

Found by: the independent review of `48cb672` (consensus).

**How it showed.** After ten seconds of full disks or of a one-way partition, with no restart at all, the death of one node of three
stopped a shard until that node was declared dead.

**Cause.** A shard that had elected nobody for twelve timeouts started cold, even though every voter's id was alive. Pledging gives up
an id for good, so a node that died during the ballot left too few ids for an election and too few nodes for a cold start.
Time with a full disk counted towards the twelve timeouts, though no election is tried then.

**Fix.** Patience alone no longer starts a shard cold while the running ids are a quorum of every membership that any of them may be
going by. Time with a full disk does not count.

**Cost.** If elections failed for some other lasting reason with such a quorum, a cold start would no longer hide that.

**Tests.** `one_node_of_three_may_die_after_a_long_one_way_partition` and `one_node_of_three_may_die_just_as_full_disks_have_room_again`.
