# Members of a frozen group read that a relay misbehaved

Bug: KA32

Found by: the review of the journal at `598afa08`. What follows is of that commit.

- **What.** Members of a frozen group read that "a relay misbehaved". An admin is told only a device's id for a member who is left out
- **Recorded in.** `runs/trying-to-break-backups.md:42-43`
- **Evidence.** The words are at `crates/cli/src/member/text.rs:158`

**Fix.** That notice now begins "Frozen:", and is still an `alarm` in JSON. A restart tells its addition whose each device is, so a failure names the person.

**Test.** `a_restart_that_had_to_wait_names_whom_it_could_not_add_and_blames_no_relay`.
