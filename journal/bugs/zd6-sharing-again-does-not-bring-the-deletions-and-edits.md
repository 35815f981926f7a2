# Sharing again does not bring the deletions and edits of a gap that 0.2.0 stored

Bug: ZD6

Found by: the independent test of the fixes that followed `598afa08`.

Open: Sharing again does not bring the deletions and edits of a gap that 0.2.0 stored.

- **Steps.** A laptop on 598afa08 sleeps for 60 days, through a deletion and an edit, and stores its gap. It is upgraded, and the phone shares again.
- **Got.** The hole's messages come, but the deleted words and the old words stay. With a gap that this build stored, both are mended.
- **Promise.** docs/cli.md, "Sharing again fills any time for which the other device was out"; D146.
- **Cause.** `Known::gap` is set only by `Intake::note`, and `ReleasedIntake` leaves it 0, so `Import::update` returns early.
- **Rule.** The upgrade finds each group's last stored gap, and asks the siblings for deletions.

**Fix.** None has been tried.

**Test.** `audit/bugs/device/zd6_a_gap_from_before_the_upgrade_keeps_a_deleted_message.py`, expected to fail.
