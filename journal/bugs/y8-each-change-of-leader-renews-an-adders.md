# Each change of leader renews an adder's allowance of pushes

Bug: Y8

Found by: the independent test of push and the bindings at `414cbc76`.

Open: Each change of leader renews an adder's allowance of pushes.

**How it showed.** Each change of leader gives one adder eight more pushes to a sleeping device.

**Not reached.** No fix has been tried.

**Test.** [`y8_a_restart_renews_an_adders_pushes.py`](../../audit/bugs/connectors/y8_a_restart_renews_an_adders_pushes.py) and [`21`](../../crates/client/tests/stores/21), expected to fail.
