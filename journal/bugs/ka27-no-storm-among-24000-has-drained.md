# No storm among 24,000 has drained

Bug: KA27

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: No storm among 24,000 has drained.

- **What.** No storm among 24,000 has drained, and its removals miss their must. A stranger's group of that size is paused at once
- **Harm.** Delay; no verdict on loss
- **Recorded in.** `runs/storms-among-24000.md:41,46-47`
- **Evidence.** Read, for the quota: `crates/device/src/base/consent.rs:51`

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
