# A request that was paused before an upgrade expired

Bug: SD4

Found by: the independent test of the operator's tools at `5af2dfa2`.

**How it showed.** A `414cbc76` device paused a request of 12 MB on day 13, and it and the relays were upgraded that day. On day 33 it accepted, and read 70 of 100 messages.

**Cause.** Only this release's devices log the hold that fixed [FC1](fc1-a-paused-request-expired-during-an-absence.md), and an upgraded shard began with none.

**Fix.** An upgrade from `414cbc76` or 0.1.0 counts as a hold, dated by that release's last entry. It covers all that was kept then, whatever the room. An upgrade from `f1688e7b` holds nothing more, as its devices log their own holds.
A relay refuses to convert a disk that the hold would fill, and `relay --check` says so while the old relay still runs. `disk.upgrade_without_room` overrides that.
A device that goes on running `414cbc76` would ask for no hold, but it is now refused when it connects.

**Why there is a choice.** Those releases' relays store no cursors, and their devices told them nothing of what they had left. So any record that is kept at the upgrade may be owed to a device that returns 30 days later.
On disks with room for less than 62 days, the relays must drop some such record, or refuse new messages for up to a month.

**Tried.** We first held all with no check of the room, which stopped every message on disks of the advised size ([HD2](hd2-the-upgrade-filled-the-disks.md)). Then, once files were refused, the hold reached back only 16 days.
On real relays, a device that paused a request on day 28 and accepted on day 56 read 70 of 100 messages under such a hold. A refusal loses nothing, so that rule is deleted.
The check is not in `admin resume`, since a warm restart does not wait for that, and by then the disks are converted.

**Cost.** History grows once to about 62 days. The check takes the rate to be steady and the history to be a whole period's, so it asks too little of a cluster that is younger or growing.

**Tests.** `it_holds_those_four_weeks_even_on_disks_that_are_filling` was the expected failure. `a_disk_without_room_for_the_held_history_is_left_as_it_is_unless_the_operator_accepts_that` is on real relays.
