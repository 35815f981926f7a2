# Messages outran the first page of commits

Bug: N244

Found by: an independent check of [fetching commits first](commits-are-fetched-first.md), with `audit/promises/backlogs.py saved_commits`.

Open: A device that is far behind can read about 1 MiB of messages on a connection before it saves any key change. If no connection lasts longer before those expire, it loses the newer messages, as by M2.

**How it showed.** Two devices were each killed on day 20, once their stores had grown by 1.5 MiB, which took 0.5 s where it was timed. They returned on day 40. The machine was saturated.

| Groups | Key rotations in each | Devices that read the messages of day 20 |
|---|---|---|
| 2 | 3 | Both |
| 2 | 60 | Neither |
| 4 | 60 | One |

In a further run two of six devices did, each in all four groups or in none. Two of the six were slowed, so that their connections lasted 3 to 4 s, and one of those failed.

**Cause.** We first blamed the removal of one device, and then slow reads of the archive. That run fits neither. Every device was killed after 2,900 to 5,700 messages, which is about one window of credit,
and the first page waits behind that window. That is inferred, and was not traced. A cure would hold the messages until the first page has come, or begin with less credit, which [N241](n241-a-removal-can-still-wait-for-a-backlog.md) needs too.
The check was not eased.

**Test.** That case is expected to fail in some runs.
