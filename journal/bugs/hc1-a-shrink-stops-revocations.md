# During a shrink no device can revoke a stolen phone

Bug: HC1

Found by: the independent test of the fixes at `8495624a`.

Open: If too few relays are up for a majority of the cluster's size before a shrink, devices can neither revoke nor add anybody until the shrink ends or `admin count-nodes` is run.

**How it showed.** Two of five nodes were being removed when a third went down. Writes went on, but `devices revoke` exited with 5, and the stolen phone read on.

**Cause,** by reading. The new count of nodes is published only after history is recoded, and that command seems to wait for an attested Lookup. It came with A25's fix.

**Not reached.** No fix has been tried.

**Test.** [`hc1_a_shrink_stops_revocations.py`](../../audit/bugs/attesting/hc1_a_shrink_stops_revocations.py), expected to fail.
