# Long, transparent and moving pictures were spoilt

Bug: WF15

Found by: a trial of everyday use at `f1688e7b`.

A screenshot of 1,080 by 14,000 px arrived 197 px wide. A white sign on a transparent WebP arrived blank, and an animated PNG as its first frame.

**Cause.** To strip metadata, all but GIF and SVG was drawn afresh as a photo, with its longer side bounded.

**Fix.** Sending the original would have sent its location too. So each kind has a way that keeps only pixels.

| Picture | What is done |
|---|---|
| Still | Drawn afresh, with its shorter side never shrunk below 1,440 px. It is a PNG if it was one, or has transparency |
| Animated PNG or WebP, GIF, or a PNG too long for a canvas | Only the blocks that describe pixels are copied |
| Animated AVIF | Its frames are drawn afresh as an animated PNG, as its metadata lies among their data. If the browser has no `ImageDecoder`, or that would be over 25 MiB, it goes like a video, with the warning |

The reader's side hid content too: a white sign lay on its white thumbnail, and the viewer fitted a long screenshot to the screen's height. Pictures now have a grey ground, and a long one scrolls.

**Test.** `web/tests/pictures.spec.ts`. Its samples were made with Pillow, each with a place in its metadata.
