# Those who were being removed could defeat a queued removal

Bug: N27

Found by: not recorded.

**How it showed.** An admin queued the removal of two people while offline. Each of them left and was added again by the other. The removal was then refused,
as it "would undo a change that came after it", and both stayed. One person could do the same by first adding a go-between.

**Cause.** The rule of [A3](a3-a-queued-addition-undid-a-removal.md) had a removal yield to any later addition. But had the removal been made when it was asked for,
these people could have added nobody.

**Fix.** A commit does not say who asked for an addition, so the device goes by who could have. A removal does not yield while anybody whom the device is about to remove is a member
who may make that addition. Nor does it once such a member may have brought in somebody else, or once commits have expired unread.

**Cost.** The saved form of a removal has a new field. In those cases a queued removal also undoes an honest later addition, which must then be made again. [YP1](yp1-a-queued-removal-undid-an-honest-addition.md) has since narrowed them.

**Test.** `those_who_are_being_removed_cannot_defeat_that_by_leaving_and_being_added_again`.
