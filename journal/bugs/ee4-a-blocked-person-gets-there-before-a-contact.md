# A blocked person's addition swallows a contact's

Bug: EE4

Found by: the independent test of the last fixes at `95ca3a0f`.

**The fault.** If somebody whom you blocked or declined adds you to a group while your devices sleep, a contact who then adds you is told that you are in it already; you leave it unseen, and miss its messages until you are added again.

**Cause.** The contact's addition changes nothing, so it logs nothing. Her device judges the seat by who gave it.

**Fix.** If he is blocked, [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md), so the contact's is real. After a mere decline, his addition shows as a request, with all that the contact writes.

**Test.** `a_contacts_addition_holds_although_an_unwanted_person_tried_first`.
