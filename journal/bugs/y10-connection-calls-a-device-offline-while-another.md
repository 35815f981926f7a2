# `connection` calls a device offline while another process runs it

Bug: Y10

Found by: the independent test of push and the bindings at `414cbc76`.

Open: `connection` calls a device offline while another process runs it.

**How it showed.** `members` leaves out people who will read, and `connection` calls a connected device offline.

**Not reached.** No fix has been tried.

**Test.** [`y9_y10_bindings_answer_wrongly.py`](../../audit/bugs/connectors/y9_y10_bindings_answer_wrongly.py), expected to fail.
