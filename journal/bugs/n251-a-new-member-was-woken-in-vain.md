# A new member was woken for a message that it could not read

Bug: N251

Found by: an independent check of [push](../decisions/push-is-derived-from-the-log.md) under load, with `population.push`.

Open: If a new member reads or writes in a group and closes the app within 20 s of its addition, a delayed message from before the addition can still wake it, and uses up that group's one push.

**Cause.** A message may enter the log for 20 s after its epoch has ended, and so after an addition. The leader compared only the numbers of records.

**The rule.** A group's shard keeps the highest epoch of any alert, and a device that joined later than that is not woken. Nor can a message mention a device that joined after its epoch.
The epoch of the latest alert would not do, as a late message would then hide a readable one before it, and lose a push. An exact answer needs the latest alerts of each of the window's nine epochs.

A churning run had one to six stray pushes. With the rule, two such runs of about 1,330 pushes each had none.

**Tests.** `a_new_member_is_not_woken_for_a_message_of_an_earlier_epoch`. `a_new_member_that_has_read_the_rest_is_not_woken_for_an_earlier_epoch` is expected to fail.
