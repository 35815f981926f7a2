# Where anyone may remove, a large group's restart waits for every device

Bug: KA20

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: Where anyone may remove, a large group's restart waits for every device.

- **What.** Where anyone may remove, a large group "will hardly ever restart". Every device must connect or be revoked, and no flag overrides that
- **Harm.** Hang
- **Recorded in.** `decisions/a-restart-waits-for-its-witnesses.md:28`. Guide, in part: `docs/operations.md:220`
- **Evidence.** Inferred

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
