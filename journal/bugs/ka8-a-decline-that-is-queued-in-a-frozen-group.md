# A decline that is queued in a frozen group is forgotten at its restart

Bug: KA8

Found by: the review of the journal at `598afa08`. What follows is of that commit.

- **What.** A decline that is queued in a frozen group is forgotten at its restart. She is seated in the new group
- **Harm.** Broken promise
- **Recorded in.** Only a note at the release. No entry and no test
- **Evidence.** Inferred from `crates/device/src/device/restart.rs:109`, which carries over only consent that was given

**Fix.** A device that a restart seats leaves at once if it had declined or left the old group, or had gone unknown to the founder. An addition after the restart's first commit stands.

A founder who has nobody to add replaces her key, so that her first addition does not look like the restart's own. `decline` there also no longer waits for the relays to confirm it, which they never would.

**Tests.** `a_leave_or_a_decline_that_the_restart_never_heard_of_holds_in_the_new_group`, and `the_first_addition_to_a_group_that_was_restarted_alone_is_not_taken_for_the_restarts_own`.
