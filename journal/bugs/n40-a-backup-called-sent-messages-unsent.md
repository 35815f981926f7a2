# A backup from before a forgotten seat was entered called sent messages unsent

Bug: N40

Found by: a run of the simulator with harsher faults; by whom is not recorded.

**How it showed.** In a simulation with `HAWSER_HARSH=churn,people,strict,days,backups`, a phone was backed up with messages queued for a seat that was on offer. It entered, sent them, and was
removed. Months later the backup was put back, and reported that those messages had never been sent.

**Cause.** A device that finds an offered seat forgotten took it that nobody had entered that seat. Another copy of it may have.

**Fix.** Messages and requests that another copy may have sent end as unknown there, as they do when a seat ends inside any other gap.

That holds too if the device has been added again since. At first the queued messages went on to the new seat, and so were sent twice. The offer of the earlier seat is saved with them, so the device knows of it.

**Cost.** A device that has only been rebooted cannot tell the difference, so it too says unknown, and its user must send those messages again.

**Tests.** `a_backup_from_before_a_forgotten_seat_was_entered_does_not_call_its_messages_unsent` and `a_backup_from_before_a_forgotten_seat_was_entered_repeats_no_message_in_a_new_seat`.
