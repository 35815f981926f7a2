# After a restore from before the cluster grew, devices add nobody

Bug: HC3

Found by: the independent test of the fixes at `8495624a`.

Open: After a restore from before the cluster grew, devices add nobody and newcomers cannot write, and status does not say why.

**How it showed.** Three nodes grew to seven, and the three were restored. Devices still wanted four signatures, and `resume`, `wait` and `status` said nothing.

**Cause,** by reading. With no count and no lost node, the count is taken to be right, so none is published. It came with A25's fix.

**Not reached.** No fix has been tried.

**Test.** [`hc3_a_restore_from_before_growth.py`](../../audit/bugs/attesting/hc3_a_restore_from_before_growth.py), expected to fail.
