# `read` into a pager takes the whole device off the network

Bug: V1

Found by: the independent test of devices at `414cbc76`.

Open: `read` into a pager takes the whole device off the network.

**How it showed.** A command whose output is not being read, as under `| less`, keeps the device and takes it off the network.

**Not reached.** No fix has been tried.

**Test.** [`v1_a_pager_deafens_the_device.py`](../../audit/bugs/device/v1_a_pager_deafens_the_device.py), expected to fail.
