# A message overtook a revocation

Bug: A7

Found by: the independent review of `48cb672` (devices).

**How it showed.** Offline, somebody revoked a stolen phone and then wrote to a group. The stolen phone read the message.

**Cause.** Groups learnt of a revocation only when the relay confirmed it, and messages were posted before the amendment was sent.

**Fix.** From the moment that a revocation is asked for, every group that has that device holds its messages, across restarts. The confirmation hands over to the
hold for revoked members. If the revocation is refused, the messages that have not been encrypted fail.

**Cost.** Messages to those groups wait for the account's shard, including any that were queued before the revocation. Those also fail if it is refused.

**Tests.** `a_message_written_after_asking_for_a_revocation_is_not_read_by_that_device` and `the_messages_that_were_held_for_a_refused_revocation_fail`.
