# Somebody whose leave an operator's revocation overrode was seated again

Bug: K5

Found by: the review of the project's own records at `414cbc76`.

**How it showed.** She left while nobody was online, and the operator revoked that phone. A hostile member committed the revocation without the leave, and her next phone was seated.

**Cause.** That commit is how an operator resumes a group whose members doubt a Removal, and it leaves the place vacant.

**Fix.** The leader logs such a place with a serial that no invitation has. It offers no device for it, and takes a commit that seats one only from somebody who may add people.

**Cost.** She is still listed as awaited, until an admin removes or adds her.

**Test.** `a_place_that_only_an_operators_revocation_has_saved_from_a_leave_seats_nobody`.
