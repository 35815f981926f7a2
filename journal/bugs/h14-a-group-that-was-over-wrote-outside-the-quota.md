# A group that was over let its last member write outside the quota

Bug: H14

Found by: the independent review of `48cb672` (the sequencer).

**How it showed.** A person left a group of their own with a padded Removal, and sent an empty Ask every seven seconds. That added
17 MB a day to history for each such group, whatever the quota, and kept the group from being freed.

**Cause.** The leader logs the end of a group again for a member that has not seen it, in case the first copy has expired. That was
limited only for each group, and charged to nobody.

**Fix.** Each copy is charged to the quota of the person who asked, and none is logged for a person who is over it. The interval
doubles with each copy for the same device, so that a device causes about fourteen on its first day and then hardly any. The intervals
soon outgrow retention, and the group is freed.

**Cost.** A person who is over the quota learns that a long-dead group is over only once some of it has come back. Only the leader
counts these bytes and copies, so a change of leader forgives them.

**Test.** `asking_in_a_group_that_is_over_adds_no_more_to_history_than_the_quota`.
