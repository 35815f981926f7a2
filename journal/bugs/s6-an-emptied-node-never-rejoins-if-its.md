# An emptied node never rejoins if its peers have moved

Bug: S6

Found by: the independent test of the operator's tools at `414cbc76`.

Open: An emptied node never rejoins if its peers have moved.

**How it showed.** An emptied node ignores the addresses in `learned/nodes.toml`, and never rejoins after its peers have moved.

**Not reached.** No fix has been tried.

**Test.** [`s6_learned_addresses_are_ignored.py`](../../audit/bugs/operator/s6_learned_addresses_are_ignored.py), expected to fail.
