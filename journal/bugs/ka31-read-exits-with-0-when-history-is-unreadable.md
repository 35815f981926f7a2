# `read` exits with 0 when history is unreadable

Bug: KA31

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: `read` exits with 0 when history is unreadable.

- **What.** `read` exits with 0 when history is unreadable, and says only that it may be out of date
- **Recorded in.** `runs/trying-to-break-cold-starts.md:29`
- **Evidence.** Read: `crates/cli/src/member/session.rs:246-254`

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
