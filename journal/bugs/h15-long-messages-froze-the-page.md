# Long messages froze the page

Bug: H15

Found by: the independent review of `48cb672` (the web app).

**How it showed.** One letter with 64,000 combining marks took Chromium 9 s to lay out. A stranger's request with 30 such messages froze the page for minutes
at every opening, Decline included. A message of 100,000 newlines was two million pixels tall.

**Cause.** The page laid out up to 120 whole messages, and layout takes more than linear time in the length of a block.

**Fix.** A message shows its first 2,000 characters or 100 lines. "Show more" adds further pieces, each as a block of its own. A run of marks and format characters is
shown only up to its 30th. Copy still gives the whole text.

**Cost.** A long message takes a few taps to read, and a line breaks where two pieces meet.

**Tests.** "a message of combining marks does not freeze the page" and "a message of newlines can be scrolled past", in `web/tests/hostile.spec.ts`. The first used to
allow one second of layout. It now bounds what is laid out: the characters on the page, the longest block and the longest run of marks. It tries two more texts, and also opens each in full.

Checked independently: the changed test admits nothing that the old one refused, as its bounds leave only a few thousand characters to lay out.
