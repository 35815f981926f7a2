# An order about a person stayed with a relay that was cut off

Bug: YF6

Found by: the script for [YF5](yf5-a-relay-that-is-cut-off-keeps-a-revoked-device.md), on real relays.

**How it showed.** `admin revoke` was run just as one relay of three lost its peers. It exited with 8 after 30 s, and the device was still valid. Three seconds after the cut it took 0.2 s.

**Cause.** The command chose a relay that still looked ready, and repeated its order only there.

**Fix.** Before each repeat it asks that relay whether it still takes devices, and otherwise moves to one that does. The orders were already safe to repeat.

**Test.** `audit/bugs/membership/yf6_an_order_stays_with_a_relay_that_was_cut_off.py`.
