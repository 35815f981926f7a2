# A named successor who recovered her phone before any member connected was passed over

Bug: SA3

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** The member of longest standing became the admin instead.

**Cause.** A successor must keep a leaf in the commit that ends the admin's place, and her old phone went in that same commit.

**Fix.** [The leader orders the warrants](../decisions/succession-is-committed-in-order.md), so that her old phone goes in the next commit. She keeps her role through that, as any admin does.

**Cost.** One more commit, during which the group stays halted.

**Test.** `a_successor_who_recovers_her_phone_first_is_the_admin`.
