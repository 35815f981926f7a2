# A revoked phone ignores a new invitation or recovery code

Bug: WP9

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** A recovery link that was opened on a revoked phone showed the old list of groups.

**Cause.** An invitation was ignored while the device had a rejection.

**Fix.** The app offers to erase the old device, and then goes on with the invitation.

**Test.** "a revoked phone says that it is, and takes a recovery code", in `web/tests/truth.spec.ts`.
