# A contact's namesake got a message that was meant for a renamed group

Bug: ED1

Found by: the independent test of the fixes at `2cdb0b93`.

**How it showed.** As [VD1](vd1-a-namesake-still-gets-the-message.md), but the namesake was a contact's group that she had never accepted.

**Cause.** DD1's fix let any group that is no request stand in for the renamed one.

**Fix.** None does, since VD1's second fix.

**Test.** [`ed1_an_unaccepted_namesake_gets_the_message.py`](../../audit/bugs/carrying/ed1_an_unaccepted_namesake_gets_the_message.py).
