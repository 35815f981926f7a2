# One hung push service holds up the same person's other pushes

Bug: Y5

Found by: the independent test of push and the bindings at `414cbc76`.

Open: One hung push service holds up the same person's other pushes.

**How it showed.** A push service that does not answer holds up the same person's pushes to a sound one.

**Not reached.** No fix has been tried.

**Test.** [`y5_a_slow_service_holds_up_another.py`](../../audit/bugs/connectors/y5_a_slow_service_holds_up_another.py), expected to fail.
