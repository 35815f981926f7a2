# A tap on the push for a new group says that there is no such group, until it has been joined

Bug: N663

Found by: the checks of the unreleased work at `4b984d6`.

**How it showed.** A tap on the push said "No such group here" until the Welcome came.

**Cause.** A push may be the first that a device hears of a group.

**Fix.** The app says that it is waiting, and whether it is offline.

**Test.** "every epoch can be compared, and limits and waits are put plainly", in `web/tests/truth.spec.ts`.
