# A roster made a group of a failed formula

Bug: WW5

Found by: the independent test of the clients after `598afa08`.

**How it showed.** A sheet whose lookups had failed as `#N/B`, `#NV`, `Err:502` or `Quay; #N/A` put all those people in one group of that name.

**Cause.** Only the English words were known, and only as a whole cell.

**Fix.** Each part of a cell is judged by its shape: `#`, capitals, and a final `!` or `?` or a `/`. A few other words and LibreOffice's numbers are listed. So a group cannot be named `#HELP!` by a roster, and an error in a script with no capitals is still missed.

**Test.** `audit/bugs/device/ww5_a_roster_makes_groups_of_failed_formulas.py`.
