# Under `hawser start`, leaps of under three days add up

Bug: VR8

Found by: the independent test of the fixes to restarts and revocations.

Open: Under `hawser start`, repeated leaps of the clock of under three days put its time ahead for good, so invitations need a longer `--expires-in`.

**How it showed.** The clock steps two days ahead five times, and is put right. Messages are dated ten days ahead, and a week's invitation has expired when it is made.

**Cause.** Each leap is taken for a sleep by itself. No history ages by them.

**Fix.** None has been built. Counting them together would bring back [XU8](xu8-after-a-virtual-machines-sleep-hawser-start-dates-messages.md) after a few nights, as a virtual machine's sleeps look the same.

**Test.** `audit/bugs/restores/vr8_leaps_of_under_three_days_add_up_under_start.py` is expected to fail.
