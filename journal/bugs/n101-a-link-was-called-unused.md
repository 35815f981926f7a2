# `hawser devices link` called an invitation unused when it could not know

Bug: N101

Found by: not recorded.

**How it showed.** The relay was killed while the command waited for the new device. When the time was up, it said that the invitation had expired unused. Somebody could have enrolled with it meanwhile, and a device never announces one that it has linked itself.

**Cause.** The command went by its own copy of the device list, which is current only while it is connected.

**Fix.** When the time is up it looks its owner up, and says "unused" only once its copy has every device in the answer. If no relay answers, it exits with 5 and says that the invitation may have been used.

**Cost.** One Lookup.

**Test.** `a_sponsor_that_is_cut_off_does_not_call_its_invitation_unused`.

**Attacked independently.** Reading the fix and the code round it found nothing.
