# QR codes of one size did not scan

Bug: N580

**How it showed.** The web app's scanner read no invitation of 1,004 to 1,091 bytes, although shorter and longer ones scanned. It read none of 24 such codes.

**Cause.** Those are the codes of version 23. jsQR 1.4.0's table puts one of that version's alignment patterns at 74, where the standard has 78, so it takes the wrong modules for data.
The tests scanned one link, of one length.

**Fix.** `web/vite.config.ts` corrects the number as it bundles the library, after which all of 74 codes scanned. That replaces text, and would do nothing in silence if the library changed. The bundled chunk cannot be loaded without the page, so the test runs the same plugins on the library.

**Test.** `web/tests/qr.spec.ts` gives that decoder a code of each of the 40 versions. Without the correction it fails for version 23 alone.
The test of linking had used the library as published, and would have failed once its link grew to that size. It now uses the corrected one too.
