# On full disks, `admin halted` blames honest members

Bug: S13

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** On full disks, `admin halted` blames honest members and says to revoke an innocent device.

**Cause.** The node refuses a commit for want of room before the sequencer sees it, so the sequencer found that members had sent none.

**Fix.** While commits are refused, and for two minutes after, the node gives the cause as `disks_full`, and blames no member for silence.

**Test.** `a_halt_on_full_disks_is_not_blamed_on_the_members` in [`spares.rs`](../../crates/cli/tests/relays/spares.rs).
