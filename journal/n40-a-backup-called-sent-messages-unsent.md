# A backup from before a forgotten seat was entered called sent messages unsent

Bug: N40

**How it showed.** In a simulation with `HAWSER_HARSH=churn,people,strict,days,backups`, a phone was backed up with messages queued for a seat that was on offer. It entered, sent them, and was
removed. Months later the backup was put back, and reported that those messages had never been sent.

**Cause.** A device that finds an offered seat forgotten took it that nobody had entered that seat. Another copy of it may have.

**Fix.** Messages and requests that another copy may have sent end as unknown there, as they do when a seat ends inside any other gap.

**Cost.** A device that has only been rebooted cannot tell the difference, so it too says unknown.

**Limit.** If the device has been added again, the relay offers only the new seat, and the queued messages are sent in that. Offers are not saved, so nothing tells the device that there was an earlier seat.
Saving the seat that each message was written for would close this. That has not been built. The expected failure is `a_backup_from_before_a_forgotten_seat_was_entered_repeats_no_message_in_a_new_seat`.

Open: If a device is put back from a backup that holds messages for a group that it had yet to enter, and it has since been removed for longer than the relays keep records and then added again, those messages are sent a second time.

**Test.** `a_backup_from_before_a_forgotten_seat_was_entered_does_not_call_its_messages_unsent`.
