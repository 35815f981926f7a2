# A roster that is applied from a clerk's other device makes every group again

Bug: G3

Found by: the independent test of membership at `414cbc76`.

Open: A roster that is applied from a clerk's other device makes every group again.

**How it showed.** `roster apply` on a clerk's new, second or restored device makes every group again, and is then refused for good.

**Not reached.** No fix has been tried.

**Test.** [`g3_roster_doubles_groups.py`](../../audit/bugs/membership/g3_roster_doubles_groups.py), expected to fail.
