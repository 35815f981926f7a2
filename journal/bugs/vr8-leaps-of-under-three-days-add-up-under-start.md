# Under `hawser start`, leaps of under three days add up

Bug: VR8

Found by: the independent test of the fixes to restarts and revocations.

Open: Under `hawser start`, wrong leaps of the clock of under three days that come minutes apart are each taken for a sleep, so messages are dated ahead until the clock has caught up.

**How it showed.** The clock steps two days ahead five times, and is put right. Messages are dated ten days ahead, and a week's invitation has expired when it is made.

**Cause.** Each leap was taken for a sleep by itself, since the fix of [XU8](xu8-after-a-virtual-machines-sleep-hawser-start-dates-messages.md). No history ages by them.

**Fix.** They count together, in a token bucket of three days that fills in ten minutes awake. So a clock that runs away is stopped, and a virtual machine can sleep every night. Invitations [allow for the lead](tr3-an-invitation-had-expired-when-it-was-made.md).

**Proof of the rest.** A virtual machine that sleeps for two days, runs for ten minutes and sleeps again shows its relay the same wall and monotonic clocks as one whose clock steps so. There is no other node to ask. Whatever follows the first follows the second, and refusing both is XU8, which takes only plain use.

**Tests.** `leaps_that_come_one_after_another_count_together`. In `audit/bugs/restores/vr8_leaps_of_under_three_days_add_up_under_start.py`, the case with minutes between the steps is expected to fail.
