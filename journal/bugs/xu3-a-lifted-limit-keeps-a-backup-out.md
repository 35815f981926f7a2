# A lifted storage limit still kept a backup out

Bug: XU3

Found by: the independent test of the public documents at `598afa08`.

**How it showed.** Under a limit, a restore kept 892 of 3,000 messages and said that it had added 1,084. With the limit lifted, it added none, and blamed the groups.

**Cause.** A message was refused if it lay before what the limit had ever taken. One sentence covered every reason.

**Fix.** That holds only while the store is full. A restore counts as left out what the limit takes again, and names each group with its reason.

**Tests.** `only_a_present_lack_of_room_keeps_history_out` on both stores, and `a_restore_counts_what_the_limit_keeps_out_and_takes_it_once_that_is_lifted`.
