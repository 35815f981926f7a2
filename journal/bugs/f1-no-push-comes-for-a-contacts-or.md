# No push comes for a contact's or a roster's group

Bug: F1

Found by: the independent test of the leads from a review of the design at `414cbc76`.

**How it showed.** A closed app got no push, even for a mention, in a group that a contact or a roster had added it to, or that it had taken over in a recovery.

**Cause.** Only groups that the user had made, accepted or written in were reported as worth a push. The others offer no Accept.

**Fix.** Every group that is shown as an ordinary one is.

**Test.** `a_contacts_group_wakes_a_device_and_so_does_one_that_a_new_phone_took_over`.
