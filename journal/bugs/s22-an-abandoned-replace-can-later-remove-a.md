# An abandoned `replace` can later remove a sound node

Bug: S22

Found by: the independent test of the operator's tools at `414cbc76`.

Open: An abandoned `replace` can later remove a sound node.

**How it showed.** An abandoned `replace` comes back to life after its new node has been used for something else, and removes a sound node.

**Not reached.** No fix has been tried.

**Test.** [`s22_an_abandoned_replace_comes_back.py`](../../audit/bugs/operator/s22_an_abandoned_replace_comes_back.py), expected to fail.
