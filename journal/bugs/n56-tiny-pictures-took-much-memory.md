# Tiny pictures took hundreds of megabytes

Bug: N56

Found by: not recorded.

**How it showed.** A stranger sent PNGs of a few kilobytes and 51 megapixels each. Opening the request, which is the way to decline it, brought three into view and took Chromium's renderer from 197 MB to a peak of 665 MB.
A phone may end a page for less. No real phone was tried.

**Cause.** Whether a photo was shown unasked depended only on the size of its file.

**Fix.** A photo whose own header has more than 13 megapixels keeps its thumbnail until it is tapped. The web app itself sends at most 6.6.

**Cost.** A larger photo from the command line takes a tap, each time that it is to be shown.

**Test.** "a small file with very many pixels is shown only when asked for", in `web/tests/files.spec.ts`.
