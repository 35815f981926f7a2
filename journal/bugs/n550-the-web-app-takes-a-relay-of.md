# The web app takes a relay of another version for a final rejection

Bug: N550

Found by: the checks of the unreleased work at `4b984d6`.

**How it showed.** The app said that the device could no longer connect, hid the composer, and called queued messages not confirmed.

**Cause.** Every rejection was taken for a final one.

**Fix.** For want of a common version the app says that an update is needed, keeps its invitation, and goes on queuing.

**Test.** "an app that is too old for the relays says so, and loses nothing", in `web/tests/truth.spec.ts`.
