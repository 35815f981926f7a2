# `admin offboard --successor` could drop the successor in silence

Bug: G2

Found by: the independent test of membership at `414cbc76`.

**How it showed.** Both admins were off-boarded before any member connected, and the member of longest standing became the admin. So it was if the heir was off-boarded next.

**Cause.** The command signed no successors unless a group had just one admin, and counted one whose going was logged but not committed. A commit reads only the closures of present admins.

**Fix.** The names are always signed, and admins who are going are not counted. [The leader orders the warrants](../decisions/succession-is-committed-in-order.md), so that an heir succeeds before her own closure is committed.

**Test.** `a_successor_who_is_off_boarded_in_turn_passes_the_group_to_her_own`, and on real relays `a_successor_is_signed_although_another_admins_going_is_not_committed_yet`.
