# Typing stopped a chat from following its end

Bug: WT7
Found by: the independent test of the web app at `414cbc76`

While a message of several lines was typed, new ones arrived out of view.

**Cause.** The box collapsed at each key in order to be measured, which scrolled the timeline back.

**Fix.** Its row keeps its height meanwhile, and only scrolling back stops the following.

**Test.** "the view follows the end while a long message is typed" in `web/tests/seen.spec.ts`.
