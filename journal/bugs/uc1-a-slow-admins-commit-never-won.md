# In a large group, a slow admin's own commit never won

Bug: UC1

Found by: the independent test of the core at `3a89e705`.

**How it showed.** Ada had added 2,000 people who had yet to connect, and her uplink had 250 kbit/s. Others changed their keys every 5 s. Her `add` of one invited person, or her `policy`, ended only once they stopped, and her messages waited behind it.

**Cause.** Those need her own commit, whose path has 80 bytes for each unmerged leaf. The longest lease allowed 0.8 ms for each, and she needed 2.6. So every turn lapsed, and somebody else took the epoch.

**Fix.** Once a person has wasted two turns, her lease has [5 ms more](../../crates/sequencer/src/scheduler/upload_time.rs) for each encryption beyond 256, up to 30 s. Removals still wait only for the usual lease, and [seatings and rejoins](tg1-a-long-lease-held-messages-that-awaited-a-seating.md) no longer than before. Leaving out the path would have helped only the addition, as a change of policy must have one.

In one run of the first case, with a key change every 2.5 s, `add` then took 79 s and `policy` 28 s.

**Cost.** A member who feigns a slow link can delay others' additions and key changes by that long, and so the messages that are queued behind those. However many do, they get a quarter of the group's time at most. They can then keep that allowance from an honest phone.
A path that takes her over about 40 s, as of 8,000 unmerged leaves at 128 kbit/s, still waits for a lull.

**Tests.** `a_slow_members_own_commit_to_a_large_fresh_tree_is_made_while_keys_change`, and `however_many_feign_a_slow_link_they_hold_a_group_for_a_quarter_of_the_time`.
