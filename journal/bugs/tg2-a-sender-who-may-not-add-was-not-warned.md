# A sender who may not add was often not warned that a phone was passed by

Bug: TG2

Found by: the independent test of the fix for [YP4](yp4-a-new-phone-is-not-seated-after-its-invitation-is-stale.md).

**How it showed.** Only admins could add, and Ben's new phone was overdue. Cy's `send` said nothing in 5 of 10 runs, and the phone never got those messages.

**Cause.** The gate took her message at once, as she could not seat that phone. Only the answer to an offer has the count, and her own offer raced her message.

**Fix.** The gate refuses her first message on each connection, whoever could seat the phone. Her offer is answered at once, with the count, and the message then goes.

**Cost.** Two more round trips for that message, while such a phone waits.

**Test.** `a_stale_invitations_phone_waits_for_an_admin_where_only_they_add_and_other_senders_are_told`.
