# A captured relay can offer a seat in a restarted group to a phone that was revoked after the backup

Bug: KA10

Found by: the review of the journal at `598afa08`. What follows is of that commit.

- **What.** A captured relay can offer a seat in a restarted group to a phone that was revoked after the backup
- **Harm.** Leak
- **Recorded in.** `runs/trying-to-break-backups.md:22`
- **Evidence.** Shown with a planted fault in the relay

**Fix.** Whoever left the phone out had read its revocation, and now gives that back as she connects. The attested list then shows it to every member. See [the decision](../decisions/devices-give-revocations-back.md), and [YR2](yr2-a-revocation-whose-signer-is-lost-stays-lost.md) for where she cannot.

**Test.** `members_seat_no_phone_that_a_restart_has_left_out_whatever_the_relay_offers`.
