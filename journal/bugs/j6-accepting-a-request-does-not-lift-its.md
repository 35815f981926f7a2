# Accepting a request does not lift its pause on your other devices

Bug: J6

Found by: the independent test of the record against every promise at `414cbc76`.

Open: Accepting a request does not lift its pause on your other devices.

**How it showed.** Writing in a request on one device does not lift its pause on another.

**Not reached.** No fix has been tried.

**Test.** [`j6_paused_request_ignores_other_device.py`](../../audit/bugs/record/j6_paused_request_ignores_other_device.py), expected to fail.
