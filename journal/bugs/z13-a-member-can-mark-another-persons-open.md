# A member could call another person's open invitation spent

Bug: Z13

Found by: the independent test of the guards against bad input at `414cbc76`.

**How it showed.** Mallory reserved Nia's place with `is_spent`. The admin's `add` exited with 0, and Nia never joined.

**Cause.** Members can check only a Reservation's signature, and the leader checked no more.

**Fix.** The leader holds each Reservation against its account's list. It may call spent only what an honest member could. The refusal is a "not now", as the leader's directory may be behind.

**Cost.** The leader replays the list of each account whose Reservation calls anything spent.

**Test.** `a_reservation_neither_spends_an_open_invitation_nor_renames_an_account`.
