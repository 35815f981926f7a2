# Failed files used up the limit

Bug: WK2
Found by: the independent test of the web app at `414cbc76`

With four failed files of 26 MB, every new message was deleted on arrival.

**Cause.** Their copies are never trimmed, yet they counted.

**Fix.** Neither they nor their notices count.

**Test.** "a failed file is kept, and pushes out no message" in `web/tests/limit.spec.ts`.
