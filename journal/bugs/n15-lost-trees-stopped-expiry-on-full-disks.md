# On nearly full disks, lost trees kept history from expiring

Bug: N15

Found by: not recorded.

**How it showed.** With the disks nearly full and 200 silent groups' checkpoints lost, history that was due had not expired 15 hours later. A lost tree should hold it back for 12.
That can follow `declare-dead --accept-loss`, when expiry is all that can free the disks.

**The cause.** A tree is given up after twelve hourly failures to read it. [The fix for R14](r14-refreshing-trees-used-up-the-reserve.md) tried only the oldest 64 trees, or 512 KiB, in each sweep.
So each such batch cost twelve hours, one after another.

**The fix.** Once a tree of the batch proves unreadable, the leader [goes on](../../crates/sequencer/src/sequencer/upkeep.rs) to read all the others that hold history back. It logs none of those, so they take no room.

**What it cost.** While a lost tree holds history back on nearly full disks, the readable ones behind it are read every hour for nothing, at the usual pace.

**Test.** `many_lost_checkpoints_delay_expiry_by_hours_on_disks_that_are_nearly_full`.
