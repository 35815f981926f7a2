# The web app stopped or went blank

Bug: H17

Found by: the independent review of `48cb672` (the web app).

**How it showed.** A photo for which there was no room stopped the app, again at every start. A host that briefly served the new service worker with the old page left
the app blank until the next release. A toast blanked a browser without popovers, and one without private files showed a raw error.

**Cause.** A fetched copy was saved in the device's own transaction, whose failure is fatal. The service worker checked nothing that it cached. The page had no error
boundary, and the worker did not check for what it needs.

**Fix.** A copy is saved in a transaction of its own, and its failure is shown on that photo. Deletions of copies stay in the device's. The service worker fails its
installation if the page names an asset of another build, so the browser tries again later. A toast does without popovers, any other error in a screen offers the way back
to the list of groups, and an unfit browser is told so. If even the device's own state does not fit, the app stops and asks for room, and loses nothing.

**Cost.** One more transaction for each copy. After a crash between the two, a sender has to fetch its own file.

**Tests.** `web/tests/updates.spec.ts`, and in `web/tests/losses.spec.ts` "a photo for which there is no room does not stop the app", "a toast does not blank a browser that has no popovers",
"an error in one screen does not blank the page" and "a browser that has no private files is told so plainly". The photo's test used to sleep for 10 s. It now waits for the
photo's failure, and then for another message.

Checked independently: the photo's test is stricter, and the longer wait in `updates.spec.ts` is for a page that otherwise stays blank. That file also slept for 3 s after each installation of
a service worker, which a loaded machine could outlast. It now waits for the installation to end.

That wait was checked independently, by reading. The assertion is the same, and `update()` resolves only once the new worker is `installing`, so the loop cannot end early. It is as strict as the
sleep. Neither form asserts that the browser found an update.
