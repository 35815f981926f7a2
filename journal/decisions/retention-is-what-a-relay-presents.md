# A device holds a relay to the retention that it presents

**The problem.** A device kept the latest retention period that it had seen, and accused any relay whose records expired much sooner. But a restore of every relay can lose a change, and then nothing shows which of two signed periods is the later.
Ordering them by serial and then by floor each left a case in which a device accused honest relays, and stopped reading and sending ([N186](../bugs/n186-a-retention-serial-was-signed-twice.md)).

**The rule.** A device no longer orders periods.

- It accuses a relay only by the validly signed period that the relay presents, or by the default if it presents none.
- It erases key packages' secrets and escrow, and gives up delayed messages, by the longest period that it remembers. So a relay cannot make it erase anything by presenting an old, short period.
- It forgets a period once that long has passed, by its own clock, since a relay last presented it.
- If a remembered period would have kept records that have expired, the gap says so, and tells the user to ask the operator.

**Options.** None of these was built.

- *Giving a repeat the same hour's allowance as a change* would close one case, and leave that of `--accept-loss`.
- *The longest period ever seen* would keep escrow for up to two years after a shortening.
- *An alarm as the warning* would say that a relay had misbehaved after every `--accept-loss`, which a test on real relays forbids. The warning is a cause of the gap instead.

**Wrong guesses.** The warning first used the accusation's margin of half a period, and stayed silent for a device that was 36 days away under a lost period of 180. It now compares the two horizons exactly.
The day on which a period was last presented first had a write of its own, which is one more sync before a connection's first request. It now waits for the next batch, so it can be some days too early on a device that is connected and idle.

**The cost.** A lying relay can excuse a gap by any shorter period that the authority has ever signed, or by the default. The gap still shows, with the warning. After `--accept-loss`, keys stay for up to one old period longer than they did.

**Tests.** `retention.rs` in the client's tests. `a_longer_period_that_a_restore_has_lost_brings_a_warning_and_no_accusation` plays the bug, with a relay that is made to present each period. No real restore was run.
