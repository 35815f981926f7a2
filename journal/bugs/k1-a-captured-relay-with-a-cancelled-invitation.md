# A captured relay with a cancelled invitation or recovery code can seat its holder in that person's groups

Bug: K1

Found by: the review of the project's own records at `414cbc76`.

**How it showed.** By reading. A Turn that names the key package of a device which the thief has made from the cancelled secret got a commit from any member.

**Cause.** A member judged a seating by the certificate and the roll alone. Only the device list shows a cancellation, and nobody looked at it.

**Fix.** [A majority of the nodes attests each list](../decisions/a-majority-attests-device-lists.md), and a member seats only a device that one shows as valid. No honest node enrols a device by a cancelled invitation.
[A25](a25-a-captured-relay-can-revive-a-revoked-phone.md) has what a captured node can still do.

**Cost.** A seating waits for one Lookup.

**Test.** `a_minority_of_the_nodes_seats_nobody_by_a_cancelled_invitation_or_recovery_code`. With five nodes of nine, its control, the thief is seated.
