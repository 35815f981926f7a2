# Two members are shown different lists of epochs

Bug: WP11

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** Two members who watched the same changes of keys were offered different epochs.

**Cause.** The screen kept only the epochs that happened to be drawn.

**Fix.** The device keeps the codes of its latest 64 epochs in memory, and the screen lists those since it was opened.

**Test.** "every epoch can be compared, and limits and waits are put plainly", in `web/tests/truth.spec.ts`.
