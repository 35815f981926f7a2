# Two members that poisoned in turn kept a victim from making any change

Bug: N76

Found by: a run of the simulator with hostile members; by whom is not recorded.

**How it showed.** In seed 91300688 of `HAWSER_HARSH=gang,poison --hostile`, an admin's addition waited for over 10 s. Its phone rejoined twice meanwhile, and was cut off again each time before its turn came.

**Cause.** A victim's rejoin holds back the author of the commit that it reported, for long enough to make a change. It did not hold back that author's accomplice. A device needs about a second after its rejoin
to claim key packages again and ask.

**Fix.** For 1 s after a victim's rejoin, or 1.5 s if it is claiming key packages, [that epoch is given to nobody](../../crates/sequencer/src/scheduler/cooldown.rs) who has had one of the last 64 commits reported. If the victim asks meanwhile, it goes ahead of them.
So each colluder can spoil a victim's change only until it has been reported. Removals do not wait for this.

**Cost.** A person who has been reported, truly or not, may wait up to 1.5 s more for each commit, and those behind in the queue wait too. That person keeps their place, and only the victim passes them.

**Test.** `two_members_that_poison_in_turn_leave_their_victim_a_change_of_its_own`. The seed passes too, though its trace has changed.

Checked independently, by reading: the wait is bounded, ends with the epoch, and never applies while a removal or a departure waits. No fault was found.
The test was also run without the fix, and failed.
