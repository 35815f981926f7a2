# Devices can take a minority's word for a device list

Bug: HC4

Found by: the independent test of the fixes at `8495624a`.

Open: Until `admin count-nodes` has been run, some devices take a minority of the relays' word that a device is valid.

**How it showed.** One node of three was enough after an interrupted `admin add`, and for a device that last connected during a drain. Four of nine were enough for a device that `414cbc76` had linked.

**Cause,** by reading. Without a signed count, a device counts a list of relays that may omit nodes.

**Not reached.** No fix has been tried.

**Test.** [`hc4_devices_count_too_few_nodes.py`](../../audit/bugs/attesting/hc4_devices_count_too_few_nodes.py), expected to fail.
