# A lying relay could make a device miss messages, with a gap and no alarm

Bug: KA16

Found by: the review of the journal at `598afa08`.

Open: In a group that has been silent for 15 days, a relay that lies about the time at two visits can make a device miss messages, with a gap and no alarm.

**How it showed.** A relay dropped a recent message, and said that 33 days had passed. The device showed an ordinary gap. So it did, with no lie about the time, if the group had been silent for 15 days.

**Cause.** The alarm for that was deleted to close [JE2](je2-a-corrected-clock-accuses-the-relays.md). It had asked the nodes about a time by the device's own clock, which may have been fast.

**Fix.** The [question](../../crates/device/src/group/checks/early_gap.rs) is back, about a time that no wrong clock can make too late. It is the later of two: the time of the last record that was read, and when the device last had everything,
by the earlier of its own clock and the relays'. A majority must attest that half the retention period has passed since. After a true expiry the whole period has.
The relays' time is stored only if the device's clock was over an hour fast. Earlier releases did not note that, so a migration assumes that it was, until the device next catches up.

**Cost.** A device whose clock takes a gap for too early makes one Lookup, and is not settled until that is answered, or for 30 s. If it stays connected for as long with no majority in reach, the alarm is false.

**What is left.** A relay that understates the time at one visit, and overstates it at the next, leaves only the last record's time. That matters in a group that has been silent for 15 days.
To the device it is a clock that was fast and has been corrected, as in JE2. Nodes attest only that a time has passed, so a relay that withholds their word cannot be told from a time that has yet to come.

**Attempt.** [Asking by the device's own clock](../tried/ask-by-the-devices-own-clock.patch) raised the missing alarm. But a device whose clock had been 20 days fast then accused honest relays, which is JE2, and takes no attacker. It was not kept.

**Tests.** `a_minority_that_excuses_a_gap_by_a_later_time_is_accused_even_after_a_restart` has its first name and assertion back, beside the one that replaced that.
`a_minority_that_drops_the_first_message_after_a_long_silence_is_accused` is new. JE2's and JA5's tests are unchanged. `so_is_one_that_has_understated_the_time_at_the_visit_before` is expected to fail.
