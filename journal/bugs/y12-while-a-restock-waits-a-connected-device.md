# While a restock waits, a connected device says that no relay answers

Bug: Y12

Found by: the independent test of push and the bindings at `414cbc76`.

Open: While a restock waits, a connected device says that no relay answers.

**How it showed.** While a restock of key packages is put off, a connected device that has read everything says that no relay answers.

**Not reached.** No fix has been tried.

**Test.** [`y12_a_waiting_restock_looks_like_no_relay.py`](../../audit/bugs/connectors/y12_a_waiting_restock_looks_like_no_relay.py), expected to fail.
