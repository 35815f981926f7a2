# A due device's unfit key package had members commit without end

Bug: Z4

Found by: the independent test of the guards at `414cbc76`.

**How it showed.** A device that was due a seat stocked a last resort without the capability that the group requires. Honest members then made eight empty commits a second, for good.

**Cause.** The leader never held the package against the group. The holder of the turn committed because it had been handed a seating, although the engine left that out. Each commit restarted the leader's search.

**Fix.** The leader uses the engine's own test, `PublicGroup::check_fit`, and invites nobody for a package that fails it. The device stays due, and is tried again in each epoch and whenever it stocks another. A member whose commit would be only for newcomers, and adds none, gives the turn back.

**Test.** `a_due_device_whose_key_package_does_not_fit_the_group_causes_no_turn_and_no_commit`, which has a half for each side.
