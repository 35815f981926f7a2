# A clock that leaps forward erases disappearing messages that were never shown

Bug: Y2

Found by: the independent test of push and the bindings at `414cbc76`.

Open: A clock that leaps forward erases disappearing messages that were never shown.

**How it showed.** A clock that leaps while a program runs erases unseen disappearing messages, although a relay is connected.

**Not reached.** No fix has been tried.

**Test.** [`y2_a_leap_erases_unseen_messages.py`](../../audit/bugs/connectors/y2_a_leap_erases_unseen_messages.py), expected to fail.
