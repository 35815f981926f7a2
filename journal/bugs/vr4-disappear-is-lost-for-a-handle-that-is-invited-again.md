# `disappear` and `--once` keys are lost when a handle is invited again

Bug: VR4

Found by: the independent test of the fixes to restarts and revocations.

Open: If a restore loses somebody's account and she is invited again, your `disappear`, `mute` and `--once` keys for her do not carry over, and nothing says so.

**How it showed.** Dot's account is lost in a restore, and she is invited again. Ana's next message to her has no lifetime, and nothing says so.

**Cause.** Settings go by conversation, and a direct conversation's id by its two accounts. [XO6](xo6-after-a-restore-the-handle-of-somebody-who-is.md)'s fix carried over only blocks.

**Fix.** None has been tried.

**Test.** `audit/bugs/restores/vr4_disappear_is_lost_for_a_handle_that_is_invited_again.py` is expected to fail.
