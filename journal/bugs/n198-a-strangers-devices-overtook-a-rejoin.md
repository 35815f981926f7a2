# A stranger's devices overtook a rejoin of the stranger's group

Bug: N198

Found by: a soak of the simulator on the last code, run by the authors.

**How it showed.** Hostile seed 278475788830459 fails P16, as the only one of 600. An attacker founded a group with over 30 devices of its own and one honest phone, which had no keys there. The phone waited for over 10 s to rejoin.

**Cause.** One of the attacker's devices had been revoked, so a removal was waiting, and that cuts every lease to its usual length. A slow phone's turn thus always lapsed. The epoch then went to the next device that waited to rejoin.
If none waited, it was open to any commit, as a halted group takes one without a turn. That is how one stranger's devices could each rejoin first, although people take turns.

**Fix.** A lease that a removal cuts short is given up only to that removal. No other device may rejoin, with or without a turn, until [the whole lease](../../crates/sequencer/src/scheduler/rejoin_turns.rs) is over.

**Cost.** While a removal waits, a rejoin can wait up to four leases for a phone that has vanished, as it does otherwise.

**Tests.** `strangers_delay_a_rejoin_while_a_removal_waits_by_under_ten_seconds` was the expected failure. `one_strangers_uninvited_rejoins_overtake_a_slow_phone_only_once` builds what the seed showed: one stranger, and a revocation.
The seed itself has long taken another course, so the second cause was found by reading, and not from its trace.
