# Messages outran the first page of commits

Bug: N244

Found by: an independent check of [fetching commits first](commits-are-fetched-first.md), with `audit/promises/backlogs.py saved_commits`.

Open: A device can read about 0.5 to 1.25 MiB of messages on a connection before it saves any key change, if its backlog has under 512 records or its clock says that it was up to date within two hours. If no connection lasts longer before those changes expire, it loses the newer messages, as by M2.

**How it showed.** Two devices were each killed on day 20, once their stores had grown by 1.5 MiB, which took 0.5 s where it was timed. They returned on day 40. The machine was saturated.

| Groups | Key rotations in each | Devices that read the messages of day 20 |
|---|---|---|
| 2 | 3 | Both |
| 2 | 60 | Neither |
| 4 | 60 | One |

In a further run two of six devices did, each in all four groups or in none. Two of the six were slowed, so that their connections lasted 3 to 4 s, and one of those failed.

**Cause.** We first blamed the removal of one device, and then slow reads of the archive. That run fits neither. Every device was killed after 2,900 to 5,700 messages, which is about one window of credit,
and the first page waits behind that window. A test in the client confirms it: a connection that carried 100 KiB asked for the commits and saved none.

**The rule.** A device with a store that has not been up to date for two hours begins a connection with 32 KiB of credit. The window keeps its size while any accepted group is fetching commits.
Otherwise it grows by what has been read, as in TCP's slow start, and it opens fully once the device has nothing to wait for. No stored format or message changed.

**Options.** None of the rejected ones was built or measured.

- Asking for commits before following would make a device that is a little behind download them twice, as only the Head tells it how far behind it is.
- A small window on every connection would need no clock, but would cost a current device a frame, and round trips for a burst.
- Slow start alone would open the window while a relay was still reading the page from its archive.

**The cost.** A current device sends just what it did. Any other sends one more Credit, and by arithmetic takes five round trips to reach the full window. While it fetches commits, its other groups get 32 KiB a round trip. This was not timed.

**What is left.** The figures are by arithmetic.

- A backlog of under 512 records is known to be long only once up to 256 KiB have been read, and the window has by then grown as much. A cure needs the backlog's bytes in the Head.
- A device that was up to date within two hours gives its full credit. That matters if it is then away for almost all of the retention period, or if its clock [did not count a sleep](n240-a-removal-outlived-a-sleep.md).

**Tests.** `commits_are_saved_on_a_connection_that_carries_far_less_than_the_full_credit` and `a_current_device_gives_its_full_credit_at_once_and_any_other_once_it_has_caught_up` failed before.
`commits_are_saved_as_soon_behind_a_few_large_messages` is expected to fail.
With the rule, `backlogs.py saved_commits` held for all six devices in three runs on a saturated machine, and `absences.py brief_connections` held in one. Neither check was changed.
