# A blocked person's addition swallows a contact's

Bug: EE4

Found by: the independent test of the last fixes at `95ca3a0f`.

Open: If somebody whom you blocked or declined adds you to a group while your devices sleep, a contact who then adds you is told that you are in it already; you leave it unseen, and miss its messages until you are added again.

**Cause.** The contact's addition changes nothing, so it logs nothing. Her device judges the seat by who gave it.

**Not reached.** It was found too late. An addition of somebody who has yet to answer would have to be logged, so that her device could learn of it.

**Test.** [`ee4_a_blocked_person_gets_there_before_a_contact.py`](../../audit/bugs/carrying/ee4_a_blocked_person_gets_there_before_a_contact.py), expected to fail.
