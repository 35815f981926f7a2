# During a shrink no device can revoke a stolen phone

Bug: HC1

Found by: the independent test of the fixes at `8495624a`.

Open: After a shrink without the authority's key, if too few relays are up for a majority of the old number, devices can neither revoke nor add anybody until `admin count-nodes` is run.

**How it showed.** Two of five nodes were being removed when a third went down. Writes went on, but `devices revoke` exited with 5, and the stolen phone read on.

**Cause,** by reading. The new count of nodes is published only after history is recoded, and that command seems to wait for an attested Lookup. It came with A25's fix.

**Tried.** `admin remove` now publishes the count as soon as the votes have changed, and that case holds. Without the authority's key it cannot. `devices revoke` should need no attestation, and that was not built.

**Test.** [`hc1_a_shrink_stops_revocations.py`](../../audit/bugs/attesting/hc1_a_shrink_stops_revocations.py), expected to fail.
