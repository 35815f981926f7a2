# `remove` ends a direct conversation, and after a restore one has no name

Bug: KA37

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: `remove` ends a direct conversation, and after a restore one has no name.

- **What.** `remove` ends a direct conversation, though the guide says that it has no admins. After a restore one is listed with no name. A `leave` prints three failures for one message
- **Recorded in.** `runs/trying-to-break-direct-conversations.md:33-37`
- **Evidence.** Read, for `remove`: `crates/chat/src/action.rs:151-157` has no check

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
