# The simulator's checker missed a group's founders

Bug: N21

Found by: a soak of the simulator with hostile members; by whom is not recorded.

**How it showed.** A hostile soak reported that an addition had been refused without reason. The device had in fact been removed after the
addition was asked for, so the refusal was right.

**Cause.** A group's first record names only its creator, and the checker took nobody else for a member of the first epoch. Attackers found
groups with whole trees. So the checker missed the removal of their other founders, and would also have missed a message that was open to a revoked one.

**Fix.** The checker takes the founders from the seats that the first record begins.

**Cost.** None.

**Test.** `every_founder_is_a_member_of_the_first_epoch`.

This was checked independently, by reading. The founders are those that the relay seated, so the checker trusts the relay for the first epoch, as it does for the lists in later commits.
It excuses only refusals that a founder's real removal explains, and holds more devices to its other checks.
