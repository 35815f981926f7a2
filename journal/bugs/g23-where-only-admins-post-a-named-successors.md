# Where only admins post, a named successor's first message is refused

Bug: G23

Found by: the independent test of membership at `414cbc76`.

Open: Where only admins post, a named successor's first message is refused.

**How it showed.** Where only admins post, the first message of a named successor is refused.

**Not reached.** No fix has been tried.

**Test.** [`g23_heirs_first_message.py`](../../audit/bugs/membership/g23_heirs_first_message.py), expected to fail.
