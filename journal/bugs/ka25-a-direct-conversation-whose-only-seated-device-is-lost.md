# A direct conversation whose only seated device is lost waits until that is revoked

Bug: KA25

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A direct conversation whose only seated device is lost waits until that is revoked.

- **What.** A direct conversation waits for good if its only seated device is lost, until that is revoked
- **Harm.** Hang
- **Recorded in.** `decisions/direct-conversations.md:65`
- **Evidence.** Inferred

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
