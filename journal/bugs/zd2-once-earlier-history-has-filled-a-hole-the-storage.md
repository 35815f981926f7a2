# Once earlier history has filled a hole, the storage limit deletes newer messages before older ones

Bug: ZD2

Found by: the independent test of the fixes that followed `598afa08`.

Open: Once earlier history has filled a hole, the storage limit deletes newer messages before older ones.

- **Steps.** A laptop with a 1 MB limit has 600 old messages of one group and 100 later ones of another. It is out of the first for 400 more. `devices share`.
- **Expected.** 320 old, 100 and 400, as in the control (D145, R106).
- **Got.** All 600 old, none of the 100 that it had read itself, and 220 of the newest 400.
- **Cause.** The hole lies below the floor, and trimming takes each group in order of position. The new front shields the old messages behind it.
- **Rule.** A group has two fronts, one on each side of the floor, and the older goes first. `trimmed_to` needs the same.
- On 598afa08 the script prints BROKEN too, but only because the hole is not filled (XD11). Nothing is deleted there.

**Fix.** None has been tried.

**Test.** `audit/bugs/device/zd2_the_limit_deletes_newer_messages_after_a_hole_is_filled.py`, expected to fail.
