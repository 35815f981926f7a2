# A captured relay can offer a seat in a restarted group to a phone that was revoked after the backup

Bug: KA10

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A captured relay can offer a seat in a restarted group to a phone that was revoked after the backup.

- **What.** A captured relay can offer a seat in a restarted group to a phone that was revoked after the backup
- **Harm.** Leak
- **Recorded in.** `runs/trying-to-break-backups.md:22`
- **Evidence.** Shown with a planted fault in the relay

**Fix.** None has been built. Members judge who is due a seat by the new roll alone, which has lost the spent invitations. They cannot go by the date of the grant, as a recovery code from before the restore is still good. The restarter would have to carry each person's next serial into the new roll, which is a change to the group's rules.

**Test.** `members_seat_no_phone_that_a_restart_has_left_out_whatever_the_relay_offers` is expected to fail.
