# A decline that is queued in a frozen group is forgotten at its restart

Bug: KA8

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A decline that is queued in a frozen group is forgotten at its restart.

- **What.** A decline that is queued in a frozen group is forgotten at its restart. She is seated in the new group
- **Harm.** Broken promise
- **Recorded in.** Only a note at the release. No entry and no test
- **Evidence.** Inferred from `crates/device/src/device/restart.rs:109`, which carries over only consent that was given

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
