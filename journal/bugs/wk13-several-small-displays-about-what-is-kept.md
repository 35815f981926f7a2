# Several small displays about what is kept are wrong

Bug: WK13

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** After an erasure the title kept its count, and notifications stayed. A revoked device showed notifications as on. A displaced tab said that the app was open in a tab that had closed.

**Cause.** Each was set once, and never looked at again.

**Fix.** Erasing resets the title and closes the notifications. A revoked device says that none can come. A displaced tab watches the lock.

**Test.** "a revoked phone says that it is, and takes a recovery code", in `web/tests/truth.spec.ts`, and "a takeover leaves words and files either queued or unsent", in `web/tests/words.spec.ts`.
