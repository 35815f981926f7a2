# A roster can add somebody whose handle only resembles the row's

Bug: F6

Found by: the independent test of the leads from a review of the design at `414cbc76`.

Open: A roster can add somebody whose handle only resembles the row's.

**How it showed.** A roster's row for a new worker `İpek` adds the existing `ipek` instead.

**Tried.** A fix is [written but not merged](../runs/the-first-fixes-after-414cbc76.md).

**Test.** [`f6_roster_adds_the_wrong_person.py`](../../audit/bugs/leads/f6_roster_adds_the_wrong_person.py), expected to fail.
