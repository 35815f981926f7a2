# One shard's stamp proved a rollback of another

Bug: R18

Found by: the independent review of `48cb672` (the sequencer).

**How it showed.** After one clean restart of a relay, any device could make `admin status` say that the logs had been rolled back.

**Cause.** A node gave the same MAC key to every shard that it was the first to lead, and the MAC covers only a record's time. So a
true stamp from a busy shard was authentic in another, inside the interval in which that one had no leader.

**Fix.** Each shard's key is derived from the node's by HMAC over the shard's number.

**Cost.** None. A shard that already has a key keeps it.

**Test.** `a_stamp_from_one_shard_proves_no_rollback_of_another`.
