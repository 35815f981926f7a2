# A file that is sent in a backlog holds up all later words

Bug: WK8

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** A file of five bytes, and all words after it, stayed at "Sending" until a long backlog had been read.

**Cause.** Uploads began only in a group that had caught up, although messages go once the newest have been read.

**Fix.** Nothing is sent ahead of a backlog any more, so a file holds up nothing that would have gone.

**Tried.** Uploading once the newest messages had been read passed in a browser. It was taken out with the promise that it served.

**Test.** "a reply waits until a long backlog has been read", in `web/tests/backlog.spec.ts`.
