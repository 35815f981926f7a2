# One old disk of four blocked a cold start

Bug: GC5

Found by: the independent test of the fixes at `8495624a`.

**How it showed.** Four relays had resumed without one. After the next power cut, one was on an old disk, and the start waited with all four up.

**Cause,** by reading. The node that had been done without and the old disk made two against two in SC2's vote.

**Fix.** That part of [R21's fix](r21-a-restart-stops-a-bare-majority.md) is undone.

**Test.** None is needed: three of four relays no longer resume, which is R21, so the case cannot arise.
