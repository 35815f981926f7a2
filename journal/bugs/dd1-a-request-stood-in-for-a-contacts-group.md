# A stranger's request stood in for a contact's renamed group

Bug: DD1

Found by: the independent test of the fixes at `e6414bd8`.

**How it showed.** As [VD1](vd1-a-namesake-still-gets-the-message.md), but a contact had added her to the renamed group, and she had only read there.

**Cause.** VD1's fix counted only groups that she had accepted as her own.

**Fix.** Every group that is no request counts.

**Test.** [`dd1_a_request_stands_in_for_a_contacts_group.py`](../../audit/bugs/carrying/dd1_a_request_stands_in_for_a_contacts_group.py).
