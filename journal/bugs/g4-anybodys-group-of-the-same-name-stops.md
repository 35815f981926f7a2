# Anybody's group of the same name stops a roster

Bug: G4

Found by: the independent test of membership at `414cbc76`.

Open: Anybody's group of the same name stops a roster.

**How it showed.** Anybody's group of the same name, even an unanswered request, keeps a roster's newcomers out of the clerk's own.

**Not reached.** No fix has been tried.

**Test.** [`g4_a_namesake_stops_a_roster.py`](../../audit/bugs/membership/g4_a_namesake_stops_a_roster.py), expected to fail.
