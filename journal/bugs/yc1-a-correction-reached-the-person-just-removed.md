# A correction reached the person who had just been removed

Bug: YC1

Found by: the independent test of the apps and bindings at `598afa08`.

**How it showed.** With no signal, Ada queued a message, removed Mal, and corrected the message to hold the new gate code. Mal read it, whether the removal was made or refused.

**Cause.** A revision changed a queued message's words, and left it counted as older than the removal.

**Fix.** New words, and letting a paused message go, count as written now. The message waits for every removal that has been asked for, fails with one, and is refused while a failed removal is untold.

It must not wait for an addition that was asked for in between, as that addition waits for it. So `permit` now has the first removal and the first addition as separate facts, and knows which messages the addition awaits. No stored format changed.

**Test.** [`revisions.rs`](../../crates/device/tests/core/revisions.rs), such as `new_words_wait_for_an_earlier_removal_even_after_a_restart`.
