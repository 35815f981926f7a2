# Messages outran the first page of commits

Bug: N244

Found by: an independent check of [fetching commits first](../decisions/commits-are-fetched-first.md), with `audit/promises/backlogs.py saved_commits`.

Fixed: the relay suspends a long backlog until the device has its commits. See "The rule" below.

**How it showed.** Two devices were each killed on day 20, once their stores had grown by 1.5 MiB, which took 0.5 s where it was timed. They returned on day 40. The machine was saturated.

| Groups | Key rotations in each | Devices that read the messages of day 20 |
|---|---|---|
| 2 | 3 | Both |
| 2 | 60 | Neither |
| 4 | 60 | One |

In a further run two of six devices did, each in all four groups or in none. Two of the six were slowed, so that their connections lasted 3 to 4 s, and one of those failed.

**Cause.** We first blamed the removal of one device, and then slow reads of the archive. That run fits neither. Every device was killed after 2,900 to 5,700 messages, which is about one window of credit,
and the first page waits behind that window. A test in the client confirms it: a connection that carried 100 KiB asked for the commits and saved none.

**A first rule, which only narrowed it.** A device with a store that has not been up to date for two hours begins a connection with 32 KiB of credit. The window keeps its size while any accepted group is fetching commits.
Otherwise it grows by what has been read, as in TCP's slow start, and it opens fully once the device has nothing to wait for. No stored format or message changed.

**Its alternatives.** None of the rejected ones was built or measured.

- Asking for commits before following would make a device that is a little behind download them twice, as only the Head tells it how far behind it is.
- A small window on every connection would need no clock, but would cost a current device a frame, and round trips for a burst.
- Slow start alone would open the window while a relay was still reading the page from its archive.

**Its cost.** A current device sends just what it did. Any other sends one more Credit, and by arithmetic takes five round trips to reach the full window. While it fetches commits, its other groups get 32 KiB a round trip. This was not timed.

**What it left.** The figures are by arithmetic.

- A backlog of under 512 records is known to be long only once up to 256 KiB have been read, and the window has by then grown as much. A cure needs the backlog's bytes in the Head.
- A device that was up to date within two hours gives its full credit. That matters if it is then away for almost all of the retention period, or if its clock [did not count a sleep](n240-a-removal-outlived-a-sleep.md).

**The rule.** The device cannot know how far behind it is before it asks, but the relay can. So a Follow carries a limit, of 64 KiB for the whole connection. The relay suspends a group whose backlog
would exceed it: at once if there are over 512 records, and otherwise at the first record that does not fit. The device then fetches the commits of every group that lacks any, four groups at a time, and follows again.
No clock is involved, and the receive window and its slow start are gone.

| Option | Why not (none was built) |
|---|---|
| The relay pushes the commits unasked | It does not know which the device has saved on earlier connections. |
| The backlog's bytes in the Head | The relay would have to read the archive's index for every cursor, and the messages would still be on their way. |
| A limit for each group | Twenty groups would put twenty limits ahead of the commits. |
| Suspending at any commit | A device that missed five messages and a commit would pay two round trips. |

**The cost.** A device that is less than 64 KiB behind sends what it did, and four more bytes for each group. Any other pays a round trip, and another if it lacks commits.
A connection that ends within 64 KiB and one page of commits still saves none. After four unanswered or refused requests in a row, the backlog goes ahead.

**Tests.** `commits_are_saved_as_soon_behind_a_few_large_messages_and_after_however_short_an_absence` was the expected failure. `no_groups_backlog_is_resumed_until_every_groups_commits_are_saved`
and `a_backlog_over_the_follows_limit_is_suspended_and_live_records_never_are` are new.
With this rule, `backlogs.py saved_commits` and `absences.py brief_connections` held. Neither check was changed.
