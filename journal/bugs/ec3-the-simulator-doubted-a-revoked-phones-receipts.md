# The simulator doubted what a revoked phone said was saved

Bug: EC3

Found by: the simulator, in seed 24 with `HAWSER_HARSH=lead,phones,backups,strict`.

**How it showed.** A phone had sent ahead of its backlog, and was then revoked. It reported its earlier messages as saved, with no record, and the check of P3 failed although the log had them.

**Cause.** The check looked for such a message in the log only after a gap.

**Fix.** For a revoked phone it looks after the last saved message. The log must still have each one.

**Test.** `every_promise_holds_when_phones_read_and_send_ahead_of_their_backlogs`.
