# A browser that resists fingerprinting sent noise in place of a photo

Bug: VD6

Found by: the independent test of the clients at `5af2dfa2`.

**How it showed.** With Firefox's `privacy.resistFingerprinting`, a red picture arrived in other colours.

**Cause.** The app draws each photo afresh, to leave out where it was taken. Such a browser gives a page noise in place of what it has drawn.

**Fix.** The app first draws a known colour and reads it back. If that is spoilt, the photo goes as it is, and is marked as one that may say where it was taken.

**Test.** "a photo goes as it is if the browser spoils what is drawn", in `files.spec.ts`.
