# In an outage, a folder that has certified a spare node can neither `declare-dead` nor `forget`

Bug: S2

Found by: the independent test of the operator's tools at `414cbc76`.

Open: In an outage, a folder that has certified a spare node can neither `declare-dead` nor `forget`.

**How it showed.** In an outage, a folder with a clashing spare can neither `declare-dead` nor `forget`.

**Not reached.** No fix has been tried.

**Test.** [`s2_a_clashing_copy_cannot_end_an_outage.py`](../../audit/bugs/operator/s2_a_clashing_copy_cannot_end_an_outage.py), expected to fail.
