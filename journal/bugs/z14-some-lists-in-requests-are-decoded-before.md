# Some lists in requests are decoded before their size is checked

Bug: Z14

Found by: the independent test of the guards against bad input at `414cbc76`.

Open: Some lists in requests are decoded before their size is checked.

**How it showed.** A BlockList's entries, and the Siblings in a commit's Warrants, are decoded without being weighed.

**Not reached.** No fix has been tried.

**Test.** [`z14_lists_that_are_not_weighed.py`](../../audit/bugs/guards/z14_lists_that_are_not_weighed.py), expected to fail.
