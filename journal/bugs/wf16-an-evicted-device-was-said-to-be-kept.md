# A device that its browser had evicted was said to be kept

Bug: WF16

Found by: a lead in [the fifth fixes](../runs/the-fifth-fixes-after-414cbc76.md).

**How it showed.** Chromium's profile was on a disk of 120 MB, and the app's storage was not persisted. Within 10 s of the disk's filling and messages' coming, the database was gone, with the app open.
The app said "The connection was closed.. Nothing has been deleted." After "Start again" it welcomed its user as a new one.

**Cause.** That sentence was fixed text. It was true of the app, and not of the browser.

**Fix.** The screen looks at the database every 2 s, and says what it finds: that the device is kept, that it is kept so far but may be evicted, or that it is gone and how to get its groups back.
If the browser cannot say, it claims nothing. Chromium's eviction spared `localStorage`, so a mark there lets the next start say the same.

The same lead has Firefox saying "Entry not found" on a full disk, with no offer to open offline. That error now gets the offer. FIREFOX

**What is left.** No page can prevent eviction. The app asks for persistence at every start, and warns until it has it. A browser that deletes `localStorage` too leaves no sign that there was a device.

**Test.** "a device that its browser has evicted is said to be gone" in `web/tests/screens.spec.ts`, which has the browser delete the same stores.
