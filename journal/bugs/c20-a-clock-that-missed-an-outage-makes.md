# A clock that missed an outage makes messages expire early

Bug: C20

Found by: the independent test of the core at `414cbc76`.

Open: A clock that missed an outage makes messages expire early.

**How it showed.** With a node down, one clock that has missed an outage dates every message early, and they expire early.

**Tried.** A fix is [written but not merged](../runs/the-first-fixes-after-414cbc76.md).

**Test.** [`c20_a_lagging_log_expires_messages_early.py`](../../audit/bugs/durability/c20_a_lagging_log_expires_messages_early.py), expected to fail.
