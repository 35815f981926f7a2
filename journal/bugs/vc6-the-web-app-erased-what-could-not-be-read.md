# The web app erased disappearing messages that could not be read

Bug: VC6

Found by: the independent test of the clients at `e8b29c23`.

**How it showed.** A lifetime began when a bubble's edge touched the view. After a reply that passed unread messages, a burst also pushed out a message whose lifetime had just begun.

**Cause.** Any intersection counted as seeing. The view that was ahead of unread messages neither marked them read nor kept track of what had been seen.

**Fix.** A message is seen when all of it is in view, or it fills half the view. Following stops at an unseen message whether or not the view is ahead.

**Test.** "a message whose edge alone is in view does not begin to disappear" and "a burst after a reply past unread messages stops at its first", in `web/tests/seen.spec.ts`.
