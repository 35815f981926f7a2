# A restart seats a member's second phone that had been taken out of the group

Bug: RS3

Found by: the independent test of backups at `1804ba25`.

Open: A restart can seat a member's unrevoked second phone that had left the group, or been removed from it.

**How it shows.** Ben's second phone, which came by `invite --another-device`, leaves the group while he stays. The restart does not add it, but the new group's roll takes it to be due a seat, and it gets one. A revoked phone does not.

**Cause.** The new roll starts from the devices that are added, and does not inherit which later invitations the old one had dealt with.

**Test.** `a_second_phone_that_left_a_group_stays_out_of_the_restarted_one` is expected to fail.
