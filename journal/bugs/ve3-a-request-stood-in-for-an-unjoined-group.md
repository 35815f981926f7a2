# A stranger's request stood in for a group that the device had yet to join

Bug: VE3

Found by: the independent test of the clients at `8c198bde`.

**How it showed.** After a recovery, only the stranger was online to seat her new phone. `send "Night crew"` posted in his request of that name. So it did if the true group was a paused request, or a request that was renamed after her backup.

**Cause.** [VD1's fix](vd1-a-namesake-still-gets-the-message.md) counted only missed renamings among the ways to lack a name.

**Fix.** A name picks no request while the device lacks the name of any other group that she is in, or has accepted on any device.

**Cost.** Such a request goes by its id, which the refusal gives. On a later phone that can last, if she had accepted a group and was removed before it joined.

**Tests.** `a_request_does_not_stand_in_for_a_group_that_a_new_phone_has_yet_to_join`, and [`ve3_a_stranger_gets_the_message_after_a_recovery.py`](../../audit/bugs/carrying/ve3_a_stranger_gets_the_message_after_a_recovery.py).
