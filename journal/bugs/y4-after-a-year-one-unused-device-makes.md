# After a year, one unused device makes every addition of its owner fail

Bug: Y4

Found by: the independent test of push and the bindings at `414cbc76`.

Open: After a year, one unused device makes every addition of its owner fail.

**How it showed.** After a year, one unused device has every addition of its owner end in an error, even one that was made.

**Not reached.** No fix has been tried.

**Test.** [`y4_an_idle_device_fails_additions.py`](../../audit/bugs/connectors/y4_an_idle_device_fails_additions.py), expected to fail.
