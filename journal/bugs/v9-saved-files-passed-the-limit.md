# Saved files passed the limit

Bug: V9
Found by: the independent test of devices at `414cbc76`

Twelve `save`s of 2 MiB left 25 MB under a limit of 10 MB.

**Cause.** Only a save of the device's state made room.

**Fix.** Keeping a copy makes room too, from older copies.

**Test.** `copies_stay_within_the_limit_and_cost_no_message`.
