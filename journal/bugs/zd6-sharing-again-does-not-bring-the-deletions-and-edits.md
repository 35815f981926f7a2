# Sharing again does not bring the deletions and edits of a gap that 0.2.0 stored

Bug: ZD6

Found by: the independent test of the fixes that followed `598afa08`.

**How it showed.** A laptop on `598afa08` slept through a deletion and an edit, and stored its gap. It was upgraded, and the phone shared again. The hole's messages came, but the deleted words and the old words stayed.

**Cause.** A sibling may change only what a gap follows, and that release had not noted its gaps for the intake.

**Fix.** After an upgrade, a device looks through its own entries for gaps, 64 pages at a time, before it takes any parcel. If it finds one, it asks its siblings for deletions.

**Cost.** One pass over the history, on a device that has been linked or restores a backup.

**Test.** `audit/bugs/device/zd6_a_gap_from_before_the_upgrade_keeps_a_deleted_message.py`.
