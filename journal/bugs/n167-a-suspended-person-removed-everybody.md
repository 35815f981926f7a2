# A person whom the operator had suspended could remove everybody else

Bug: N167

Found by: an independent tester of the operator's tools.

**How it showed.** On real relays, `hawser admin suspend` confirmed that an admin might not commit in a group. She then removed every other member. That breaks promise D46.

**Cause.** A person who is suspended on members' reports can still have others removed, so that false reports cannot protect the reporters. The operator's suspension shared that exception, and ruled out only proposals.

**Fix.** The leader refuses a Removal of other people from a person whom an operator has suspended. She can still leave, and remove her own devices. Her device reports the refusal, and fails the messages that it was holding for that removal.

**Cost.** If a group's only admin is suspended, nobody else can be removed until the operator lifts that, or revokes the device. It is one more rule of the protocol.

**Test.** `a_person_whom_an_operator_has_suspended_removes_nobody_else_but_may_leave` fails without the fix.

**Attacked independently** on real relays. That found [N183](n183-a-waiting-key-hid-a-refusal.md), which the fix had caused, and [N189](n189-a-suspended-device-that-must-rejoin-cannot-leave.md).
