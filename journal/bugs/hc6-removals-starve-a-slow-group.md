# Removals starve a group whose phones are all slow

Bug: HC6

Found by: the independent test of the fixes at `c8a84c5a`.

**How it showed.** With 90 removals in 90 s, nothing was acknowledged for 55 s at a round trip of 1.5 s, and for about 90 s at 2.5 and 4 s.

**Cause.** A removal that is not committed in 1.5 s is logged, which halts the group. With slow committers each commit found more in the log, so the halt never ended, and there was no gap to stretch.
Nor did the leader know of any starving sender, as a device that has read a departure posts nothing.

**Fix.** An Ask says how many messages its device holds back. Once one has waited for 2 s, the leader lets the logged removals [drain](../../crates/sequencer/src/scheduler/starved_senders.rs): it logs no new one until a commit has ended the halt,
and then stretches the gap. Throughout, the gate takes only messages that were waiting before the drain began, so a device that is going reads nothing later. Revocations are logged at once, as before.

**A wrong guess.** We first took an Ask with `NEED_DEPARTURE` as the sign. But a device that has seen a commit leave out a departure asks for a turn instead, so no sender ever counted as starving.

**Cost.** In such a stream a removal can be confirmed up to 15 s later. Until then it is only in the leader's memory, so after a failover it waits for its asker to repeat it.
A device of an earlier release does not say what it holds, and may still wait for the stream to end.

**Test.** `a_stream_of_removals_does_not_starve_a_group_whose_phones_are_all_slow` has one removal and one message a second for a minute. At a round trip of 1.5 s, 59 messages were waiting at once before the fix.
Now at most 11 are, and 17 at 2.5 s and 27 at 4 s.

The case that first showed it was run again on real processes, in a debug build on an overloaded machine. Its limit is 45 s. A first version rested between drains and forgot a sender after 5 s.

| Round trip | The first version's longest wait | The longest wait now | The longest time with nothing acknowledged |
|---|---|---|---|
| 200 ms | 2 s | 1 s | 2 s |
| 1.5 s | 31 s | 32 s | 13 s |
| 2.5 s | 49 s | 25 and 41 s | 16 and 11 s |
| 4 s | 54 s | 37 s | 16 s |
