# The browser evicted the device

Bug: M7

Found by: the independent review of `48cb672` (the web app).

**How it showed.** On a disk that was nearly full, Chromium deleted the app's storage, with the keys, the history and the queued messages. It did
so even where it would have agreed to keep them, and the user had no warning.

**Cause.** The app called `navigator.storage.persist()` once, at the first visit, when Chromium refuses. It dropped the answer.

**Fix.** `web/src/app/storage.ts` asks at every start, when the app is installed, and when its permission to notify changes. While the browser refuses, a banner
above the list of groups says what may happen and what prevents it. Its button asks again, for browsers that put the question to their user.
No page can make a browser agree.

**Cost.** The banner. A browser that asks its user does so at each start until it has an answer.

**Tests.** "storage is made persistent once the browser would allow it" and "storage is asked for again when the app is installed", in `web/tests/losses.spec.ts`.
The first used to sleep for 3 s and look once. It now waits for `persisted()`, never calls `persist()` itself, and also demands the warning.

Checked independently: the changed test is stricter, as only the app can have asked, and the warning must come and go.
