# A decline that is queued in a frozen group is forgotten at its restart

Bug: KA8

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: Somebody who had declined a frozen group may have to be added twice after its restart.

- **What.** A decline that is queued in a frozen group is forgotten at its restart. She is seated in the new group
- **Harm.** Broken promise
- **Recorded in.** Only a note at the release. No entry and no test
- **Evidence.** Inferred from `crates/device/src/device/restart.rs:109`, which carries over only consent that was given

**Fix.** A device that a restart seats leaves at once if it had declined or left the old group, or had gone unknown to the founder. An addition after the restart's first commit stands.

**What is left.** If the founder was alone in the new group, her first addition looks like the restart's own. Somebody who had declined must then be added twice.

**Tests.** `a_leave_or_a_decline_that_the_restart_never_heard_of_holds_in_the_new_group`.
