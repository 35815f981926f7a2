# A roster added people, and then exited with 2

Bug: HE5

Found by: the independent test of the fixes to relays at `ea4ca490`.

**Cause.** Since the fix of [SE7](se7-a-roster-joined-names-and-erased-notes.md), rewriting the invitations' file can be refused. With `--app` and no clerk's key, that came after the additions.

**Fix.** It comes before them.

**Test.** [`he5_a_roster_acts_and_then_exits_with_2.py`](../../audit/bugs/restores/he5_a_roster_acts_and_then_exits_with_2.py).
