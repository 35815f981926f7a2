# A new member was woken for a message that it could not read

Bug: N251

Found by: an independent check of [push](../decisions/push-is-derived-from-the-log.md) under load, with `population.push`.

The fix is in [`alerts.rs`](../../crates/sequencer/src/state/push/alerts.rs).

**Cause.** A message may enter the log for 20 s after its epoch has ended, and so after an addition. The leader compared only the numbers of records.

**The first attempt.** A group's shard kept the highest epoch of any alert, and a device that joined later than that was not woken. Nor can a message mention a device that joined after its epoch.
The epoch of the latest alert would not do, as a late message would then hide a readable one before it, and lose a push.

A churning run had one to six stray pushes. With that, two such runs of about 1,330 pushes each had none.

That left a member that had already read a later epoch's alert.

**The rule.** The shard keeps, for each epoch, the latest alerts of that epoch or any later one, so the answer is exact. Epochs with the same answers share an entry, and a group usually has one or two.

**Tests.** `a_new_member_is_not_woken_for_a_message_of_an_earlier_epoch`, and `a_new_member_that_has_read_the_rest_is_not_woken_for_an_earlier_epoch`, which was an expected failure.
`every_short_history_gives_the_answers_of_a_search` tries all 59,049 histories of five alerts by three senders in three epochs.
