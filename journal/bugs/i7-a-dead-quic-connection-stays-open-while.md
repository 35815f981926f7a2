# A dead QUIC connection stays open while anything is written to it

Bug: I7

Found by: the independent test of stalls at `414cbc76`.

Open: A dead QUIC connection stays open while anything is written to it.

**How it showed.** Each write to a dead QUIC connection counts as activity, so `limits.idle_s` does not close it.

**Not reached.** No fix has been tried.

**Test.** [`i7_dead_quic_connections_never_idle.py`](../../audit/bugs/stalls/i7_dead_quic_connections_never_idle.py), expected to fail.
