# Members of a frozen group read that a relay misbehaved

Bug: KA32

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: Members of a frozen group read that a relay misbehaved.

- **What.** Members of a frozen group read that "a relay misbehaved". An admin is told only a device's id for a member who is left out
- **Recorded in.** `runs/trying-to-break-backups.md:42-43`
- **Evidence.** The words are at `crates/cli/src/member/text.rs:158`

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
