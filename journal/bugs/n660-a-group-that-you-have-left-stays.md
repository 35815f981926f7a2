# A group that you have left stays on the list until another member comes online

Bug: N660

Found by: the checks of the unreleased work at `4b984d6`.

**How it showed.** A group that the user had left stayed on the list until another member came online.

**Cause.** Deleting it needed the removal, which another member must commit.

**Fix.** It can be deleted once the relays have the leave. The deletion is remembered until the removal, and what comes meanwhile is dropped. Only hiding an empty group would have let the next message list it again.

**Test.** "a stranger's group says what is so, and can be deleted once it is left", in `web/tests/truth.spec.ts`.
