# Work that waits in one group ends a command before its device has rejoined another

Bug: N199

Found by: an independent tester of the fix of N197.

Fixed by [judging each group by itself](../decisions/catching-up-is-per-group.md). What follows was written before that.

**How it showed.** On real relays with a slow link, a restored device had a leave waiting in one group. `status` exited with 0 while the device was still rejoining another, in five runs of five.
In one round of three with 400 ms on the link, it missed a message that was sent a second later, and in none of twelve with less. With no leave waiting, it had rejoined by the time that the command ended. That breaks promises D51 and D61.

**Cause.** Catching up waits for a device to settle, unless some group is busy with work that may take long. It then waits only until every group has been read, and not for a rejoin. It is older than N197's fix.

**Why it is not fixed.** It was found too late, and no fix was tried. Judging each group by itself would probably close it.

**Test.** `a_leave_that_waits_in_one_group_does_not_end_the_wait_for_a_rejoin_of_another` is expected to fail. It holds the rejoin up with a suspension.
