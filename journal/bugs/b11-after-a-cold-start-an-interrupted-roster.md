# After a cold start an interrupted roster failed, and a clerk's clock mattered

Bug: B11

Found by: the independent test of upgrades at `414cbc76`.

After a power cut to the relays, the repeat of a roster was refused in every row that had not been registered. A slow clock had `clerk invite` refused too, and a fast one let an invitation outlive a restore.

**Cause.** The relays refuse an unregistered grant that is dated before a cold start. The roster gave up on that refusal, and a clerk dated grants by her own clock.

**Fix.** If a saved invitation is refused, the same run makes another. A clerk's commands date grants by the relays' clock, as links are.

**Test.** `after_a_cold_start_an_interrupted_roster_finishes_even_by_a_slow_clock`.
