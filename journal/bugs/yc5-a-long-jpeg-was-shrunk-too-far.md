# A long JPEG was shrunk below 1,440 px

Bug: YC5

Found by: the independent test of the apps and bindings at `598afa08`.

**How it showed.** A JPEG of 1,440 by 14,000 arrived 1,283 px wide.

**Cause.** A picture that no canvas can hold is copied without its metadata, but only PNG and GIF could be.

**Fix.** A JPEG is copied likewise: its frames, tables and scans, with a new Exif that holds only its orientation. A still WebP or AVIF of that size is shrunk as before.

**Test.** `long.jpg` and `side.jpg` in [`pictures.spec.ts`](../../web/tests/pictures.spec.ts).
