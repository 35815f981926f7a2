# A failover silences a group for an app that is opened during it

Bug: Y1

Found by: the independent test of push and the bindings at `414cbc76`.

Open: A failover silences a group for an app that is opened during it.

**How it showed.** An app that is opened and closed while its shard's leader hangs or is cut off gets no more pushes from that group.

**Not reached.** No fix has been tried.

**Test.** [`y1_a_failover_silences_a_group.py`](../../audit/bugs/connectors/y1_a_failover_silences_a_group.py), expected to fail.
