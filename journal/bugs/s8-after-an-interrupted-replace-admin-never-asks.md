# After an interrupted `replace`, `admin` never asks the new nodes

Bug: S8

Found by: the independent test of the operator's tools at `414cbc76`.

Open: After an interrupted `replace`, `admin` never asks the new nodes.

**How it showed.** After an interrupted `replace`, `admin` never asks the new nodes, and says that no node answers.

**Not reached.** No fix has been tried.

**Test.** [`s8_new_members_are_never_asked.py`](../../audit/bugs/operator/s8_new_members_are_never_asked.py), expected to fail.
