# Two commands on one device can starve each other on a slow link

Bug: J13, V3

Found by: the independent test of the record against every promise at `414cbc76`.

Open: Two commands on one device can starve each other on a slow link.

**How it showed.** On a slow link, commands that share a device take it from each other before either can finish.

**Not reached.** No fix has been tried.

**Test.** [`v3_commands_starve_each_other.py`](../../audit/bugs/device/v3_commands_starve_each_other.py) and [`j13_two_commands_starve_the_device.py`](../../audit/bugs/record/j13_two_commands_starve_the_device.py), expected to fail.
