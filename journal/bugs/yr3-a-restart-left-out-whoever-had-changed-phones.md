# A restart left out whoever had changed phones

Bug: YR3

Found by: the review of what the guides admitted at `598afa08`.

**How it showed.** Somebody's only phone is revoked while her group is frozen. The restart cannot add it, so she loses her place, and misses all until an admin adds her.

**Cause.** A restart adds devices, and not people, so that it seats no device that had left or been removed.

**Fix.** When a device cannot be added, the restarter looks up its owner before the first commit ([VR3](vr3-a-restart-added-a-leaver-past-the-hold.md)). She is added by name, or her place is reserved, if the handle is still that account's and it has no valid device from before the restore. Adding by name at once was rejected: it seats a device that had gone, or a stranger who has been given a lost handle.

**Still added by hand,** and named by `restart`: somebody who has blocked the restarter, who has an older device that was not in the group, or whose change of phones the restarter had not read. Nobody can name one who joined unknown to the restarter, as the relays' word must seat nobody.

**Tests.** `a_restart_keeps_the_place_of_whoever_has_changed_phones_and_of_nobody_else`, and the last case of XO3's script.
