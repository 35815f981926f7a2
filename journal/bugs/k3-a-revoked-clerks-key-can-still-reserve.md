# A revoked clerk's key could reserve the place of somebody outside its scope

Bug: K3

Found by: the review of the project's own records at `414cbc76`.

**How it showed.** A member signed a grant for the boss's account under a decoy's handle. The boss could then not be added.

**Cause.** Members cannot know whose an account is, and the leader did not look.

**Fix.** The leader refuses a Reservation whose handle is not its account's.

**Test.** `a_reservation_neither_spends_an_open_invitation_nor_renames_an_account`.
