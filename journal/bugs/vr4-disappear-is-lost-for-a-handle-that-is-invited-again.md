# `disappear` and `--once` keys are lost when a handle is invited again

Bug: VR4

Found by: the independent test of the fixes to restarts and revocations.

**How it showed.** Dot's account is lost in a restore, and she is invited again. Ana's next message to her has no lifetime, and nothing says so.

**Cause.** Settings go by conversation, and a direct conversation's id by its two accounts. [XO6](xo6-after-a-restore-the-handle-of-somebody-who-is.md)'s fix carried over only blocks.

**Fix.** A device's first direct conversation with an account continues any that it has had with that handle. So the lifetime, the mute and the keys hold, by the rule that restarts use. Consent does not carry over.

**Tests.** `settings_and_keys_hold_for_a_handle_that_is_invited_again`, and `audit/bugs/restores/vr4_disappear_is_lost_for_a_handle_that_is_invited_again.py`.
