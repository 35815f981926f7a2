# A program that revokes its own device is told that it failed

Bug: VB3

Found by: the independent test of the clients at `9c3e7339`.

Open: A program that revokes its own device is told that it failed.

**How it showed.** Revoking the program's own device succeeds. VB4: a `stop` whose wait is cancelled still stops.

**Not reached.** No fix has been tried.

**Test.** [`vb3_vb4_python_revoke_and_stop.py`](../../audit/bugs/signal/vb3_vb4_python_revoke_and_stop.py), expected to fail.
