# A timed-out `resume` cancelled no invitation, and a revoked phone returned

Bug: SE1

Found by: the independent test of the operator's tools at `8c198bde`.

**How it showed.** An invitation was open in a backup, and its phone was later enrolled and revoked. After a restore, `resume --cancel-invitations` gave the word and ran out of its `--timeout`. The relays refused the phone until a rolling restart, after which it enrolled again and read its owner's messages.

**Cause.** The relays held the voiding only in memory. The lasting part was the command's, which cancels one invitation at a time once the cluster is ready.

**Fix.** The voiding is a decree. A node that has been given it logs it in each shard that it comes to lead, right after its first entry. The command also has shard 0 log one whenever it has the flag, and waits for that. The relays take none that is dated ahead of their time.

**Cost.** Sequencer format 14. Until the command is repeated, `admin invitations` still lists the voided invitations.

**Tests.** `nor_does_a_resume_that_is_interrupted_or_a_restart_after_that`.
