# A roster says "nothing to do" of people who can never join

Bug: G19, F13

Found by: the independent test of membership at `414cbc76`.

Open: A roster says "nothing to do" of people who can never join.

**How it showed.** What a repeated `roster apply` says and does.

**Not reached.** No fix has been tried.

**Test.** [`f13_roster_says_nothing_to_do.py`](../../audit/bugs/leads/f13_roster_says_nothing_to_do.py) and [`g19_roster_says_nothing_to_do.py`](../../audit/bugs/membership/g19_roster_says_nothing_to_do.py), expected to fail.
