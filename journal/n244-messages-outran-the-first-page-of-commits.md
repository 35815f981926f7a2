# Messages outran the first page of commits

Bug: N244

Found by: an independent check of [fetching commits first](commits-are-fetched-first.md), with `audit/promises/backlogs.py saved_commits`.

Open: A connection of about half a second can end before a device that is far behind has saved a group's key changes. If it has no other before those expire, it loses that group's newer messages, as by M2.

**How it showed.** Two devices were each killed on day 20, once their stores had grown by 1.5 MiB, which took 0.5 s where it was timed. They returned on day 40. The machine was saturated.

| Groups | Key rotations in each | Devices that read the messages of day 20 |
|---|---|---|
| 2 | 3 | Both |
| 2 | 60 | Neither |
| 4 | 60 | One |

**Cause.** It was not traced. Messages flow until a first page of commits proves too little, and that page may need many segments from the archive, so it probably came too late.
The check was not eased.

**Test.** That case is expected to fail in some runs.
