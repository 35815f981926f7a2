# History that was sent to a new device can fail to arrive, and nobody is told

Bug: XD12

Found by: the independent test of a person's devices at `598afa08`. What follows is of that commit.

**How it showed.** History that was sent to a new device can fail to arrive, and nobody is told.

- **Steps, first case.** Ana links a new phone, and revokes the old. Both commands succeed. Ben leaves their direct conversation before the new phone has run.
- **Got.** The new phone has 0 of its 3,000 messages, though the conversation was open when they were sent. With one message it is a race, which was lost in 2 runs of 4. A removal from a group did the same, in one run.
- **Steps, second case.** The linked laptop first runs after 65 days.
- **Got.** It has no earlier message and no gap. Neither device says anything.
- **Expected.** The history, or the warning that some earlier messages did not arrive.
- **Cause.** A parcel waits while its group is not open (`crates/chat/src/earlier.rs`, `is_open`), and `siblings/inbox.rs:101` counts no loss for it. `siblings.rs:159` ignores a gap in the own channel.
- **Rule.** A parcel for a group that the device has entered is taken, even if that has ended since. Any parcel that is dropped, and any gap in the own channel, is a loss.

**Fix.** The first case ended with [XF1](xf1-a-backup-leaves-out-whole-chats.md). A parcel that is dropped counts as a loss, and so does a gap in the own channel, as nothing says what that held. See [the decision](../decisions/an-order-is-a-debt.md).

**Test.** `history_that_has_expired_unfetched_is_a_loss`, and `audit/bugs/device/xd12_history_never_comes_and_nobody_is_told.py`.
