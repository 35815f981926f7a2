# Where anyone may remove, a large group's restart waits for every device

Bug: KA20

Found by: the review of the journal at `598afa08`. What follows is of that commit.

- **What.** Where anyone may remove, a large group "will hardly ever restart". Every device must connect or be revoked, and no flag overrides that
- **Harm.** Hang
- **Recorded in.** `decisions/a-restart-waits-for-its-witnesses.md:28`. Guide, in part: `docs/operations.md:220`
- **Evidence.** Inferred

**Fix.** The restarter can go on without the devices that have not answered, by confirming who would be seated. See [BR1](br1-a-restart-misses-an-unwitnessed-removal.md).

**Tests.** `where_anyone_may_remove_a_restart_need_not_wait_for_everybody`.
