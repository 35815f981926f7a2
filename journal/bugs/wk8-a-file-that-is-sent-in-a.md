# A file that is sent in a backlog holds up all later words

Bug: WK8

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** A file of five bytes, and all words after it, stayed at "Sending" until a long backlog had been read.

**Cause.** Uploads began only in a group that had caught up, although messages go once the newest have been read.

**Fix.** Uploads also begin while the newest messages are on show. `hawser attach`, which shows none, still waits.

**Test.** "a quotation, a file and a leave do not wait for a long backlog", in `web/tests/backlog.spec.ts`.
