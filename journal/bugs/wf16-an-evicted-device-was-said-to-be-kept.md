# A device that its browser had evicted was said to be kept

Bug: WF16

Found by: a lead in [the fifth fixes](../runs/the-fifth-fixes-after-414cbc76.md).

**How it showed.** Chromium's profile was on a disk of 120 MB, and the app's storage was not persisted. In two of three trials, the database was gone within 10 s of messages' coming to the full disk, with the app open.
At `f1688e7b` the app said "The connection was closed.. Nothing has been deleted." After "Start again" it welcomed its user as a new one.

**Cause.** That sentence was fixed text. It was true of the app, and not of the browser.

**Fix.** The screen looks at the database every 2 s, and says what it finds: that the device is kept, that it is kept so far but may be evicted, or that it is gone and how to get its groups back.
If the browser cannot say, it claims nothing. Chromium's eviction spared `localStorage`, so a mark there lets the next start say the same.

**An eviction in the middle of a save.** The test then failed once in CI, with no screen at all. Our first guess was a race with the release of the lock, which did not show in 3,000 tries.
Clearing the storage at each of 14 points of a save found it: at the five at which the worker had its file of seeds open, the app went on showing the chat and never noticed.
Having the worker watch its own database changed nothing, as the whole worker hangs, and keeps its lock even when it is ended. The page now looks every 2 s too, while it is shown, and "Start again" takes the lock.

**Firefox.** On a full disk, "Start again" failed with "Entry not found", and once with the advice for a private window. Both now say to free some room.
Offering to open offline there seemed the obvious fix, and was a wrong guess. These are trials of Firefox 153 on a disk of 300 MB, with storage that was not persisted:

| Taps after the disk filled | Devices that Firefox deleted, with all of the site's storage |
|---|---|
| "Open offline" | 0 of 6 |
| "Start again", three times, and then room was made | 0 of 10 |
| "Start again", which failed, and then "Open offline" | 2 of 4 |
| The same, while the page kept the database open | 0 of 5 if a script opened it, but 3 of 6 if the app did |

Why Firefox does that is not known. So after that failure the offer is still withheld.

**What is left.** No page can prevent eviction. The app asks for persistence at every start, and warns until it has it. A browser that deletes `localStorage` too leaves no sign that there was a device.

**Tests.** In `web/tests/screens.spec.ts`: "a device that its browser has evicted is said to be gone", which has the browser delete the same stores, and "storage that fails where a device was may be full".
