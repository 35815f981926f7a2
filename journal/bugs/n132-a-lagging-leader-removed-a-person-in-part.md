# A new leader that lagged behind the directory removed a person in part

Bug: N132

Found by: not recorded.

**How it showed.** An admin signed the removal of a person, who added a tablet before it arrived. The group's shard then changed leader, to a node that had yet to apply the tablet's enrolment from another shard.
Its Turn removed the phone alone. If the person had already dropped the phone, it ignored the request. The admin was not told that the removal was done, and asked again once she had read the log.
But if she had gone offline, the tablet stayed and read on, although [a removal is meant to cover it](../decisions/removals-cover-siblings.md).

**Cause.** The leader finds siblings by their owners in its own copy of the directory, and took a device that it did not know for somebody else's.

**Fix.** It refuses the removal as `Unavailable` if a device that joined its account's others since the signature has a target's partition, and it does not know either that device or such a target.
It already did so for a target that is a member. A leader adds only devices that it knows, so a removal that it has taken misses no later sibling.

**Cost.** That removal waits until the leader has caught up and the asker repeats it. If she has gone offline by then, none of it happens until she is back, as with any request that is lost in a change of leader.

**Tests.** `a_new_leader_that_lags_behind_an_enrolment_does_not_remove_a_person_in_part` and `a_new_leader_that_lags_behind_an_enrolment_does_not_take_a_swapped_person_for_gone`.

**Checked independently.** Both tests fail without the fix. By reading, the directory never forgets a device, so the refusal ends when the leader has caught up. Nothing was found.
