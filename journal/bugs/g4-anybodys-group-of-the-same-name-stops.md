# Anybody's group of the same name stopped a roster

Bug: G4

Found by: the independent test of membership at `414cbc76`.

A stranger made "night shift" and added the clerk. Every row for her own "Night shift" then failed.

**Cause.** Groups that a roster would never use counted as rivals.

**Fix.** Only groups that she administers, and has made or accepted, can be several.

**Test.** `a_namesake_of_the_clerks_group_does_not_stop_a_roster`.
