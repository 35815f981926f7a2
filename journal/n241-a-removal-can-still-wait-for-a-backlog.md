# A removal can still wait for its asker's backlog

Bug: N241

Found by: an independent check of [early removals](wishes-have-positions.md), with `audit/promises/backlogs.py removals`.

Open: If your device is far behind, a removal can wait for up to 1 MiB of backlog to cross a slow link, or for the whole backlog if you call the group by a name that it was given there; its target reads on until the command ends.

**Fixed.** Each has a test in `requests::backlogs::` that failed before.

- All queued removals shared one signed Removal, and a relay refuses that whole if one target is forbidden. So a mistaken removal of an admin held up every later one until the device had caught up.
  Each wish now has its own, up to 16 wishes.
- An answer identifies at most 1,024 newcomers. The search for the rest backed off from 250 ms to 8 s as if it had failed, and its last answer marked those found earlier as absent.
  `remove --from` would then have said that the group has no such members. An answer now settles only the people whom it was asked about, and the next query goes at once.

**Open.**

- The answer that identifies a newcomer comes behind the records that the device has given credit for. By arithmetic that is 8 s at 1 Mbit/s.
  The Head that any early removal waits for may likewise come behind other groups' records. A cure needs credit that follows the link's speed.
  Since [N244](n244-messages-outran-the-first-page-of-commits.md), a device that has been away for two hours begins with 32 KiB. That should shorten its wait, which was not measured.
- A new name is encrypted under the epoch in which it was set, so the device must read that far to know it. The group's id or its old name works at once.

A leave also waits for what was queued before it, even a removal that the relay has confirmed. That is as documented: a device that has left can send nothing.

**Tests.** `a_removal_of_a_newcomer_waits_for_no_backlog_on_a_slow_link` is expected to fail, and so is the line of `backlogs.py removals` that names this bug.
