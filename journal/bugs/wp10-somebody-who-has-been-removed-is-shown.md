# Somebody who has been removed is shown wrong details

Bug: WP10

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** Members showed "0 members" and "No member has such a name", and an ended request still offered Accept.

**Cause.** Neither screen allowed for a group of which the device has no list.

**Fix.** Members says why it has no list, and a request that has ended is not asked.

**Test.** "a stranger's group says what is so, and can be deleted once it is left", in `web/tests/truth.spec.ts`.
