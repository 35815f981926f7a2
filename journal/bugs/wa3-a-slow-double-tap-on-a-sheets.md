# A slow double tap on a sheet's last row sends the draft beneath it

Bug: WA3

Found by: the independent test of the fixes to storage and the web app.

**How it showed.** A double tap on Copy, 380 ms apart, sent the draft that lay under the sheet.

**Cause.** The shield over the tapped spot went with its dialog, and a second guard for closing sheets lasted only 300 ms.

**Fix.** The one shield moves to whatever is on top as dialogs open and close. It also covers backdrops and switches.

**Test.** "a double tap that closes a sheet does not send the draft under it", in `web/tests/seen.spec.ts`.
