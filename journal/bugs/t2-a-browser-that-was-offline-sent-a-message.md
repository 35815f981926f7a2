# A test's browser sent a message while it was meant to be offline

Bug: T2

Found by: the browser tests, which failed once with no record of how.

**How it showed.** `talking.spec.ts` failed again at a load average of about 200. Bram went offline, wrote a message and reloaded. That message was in the log before 30 that were sent while he was still offline.

**Cause.** The test relied on Chromium's emulation of being offline, and traffic got through it. The reload is the likely moment, but 120 more reloads on a less busy machine let nothing through, so that is not shown.

**A wrong guess.** The app was suspected of failing to reconnect. In 25 rounds of going offline, writing, reloading and returning, with a relay dead, it reconnected each time in under 0.9 seconds. Whether the first failure was this one cannot be known.

**Fix.** Each test's browser goes through a proxy on loopback, `web/tests/uplink.ts`, which holds its traffic while it is offline. No step, limit or expectation has changed. Browsers with a profile on disk still rely on the emulation.

**Test.** "two browsers and a terminal talk through a dead relay, an absence and a removal", in `web/tests/talking.spec.ts`.
