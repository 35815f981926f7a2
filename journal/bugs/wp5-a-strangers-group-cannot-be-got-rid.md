# A stranger's group cannot be got rid of once it has been answered

Bug: WP5

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** A group that the user had left stayed on the list until another member came online.

**Cause.** Deleting it needed the removal, which another member must commit.

**Fix.** It can be deleted once the relays have the leave. The deletion is remembered until the removal, and what comes meanwhile is dropped. Only hiding an empty group would have let the next message list it again.

**Test.** "a stranger's group says what is so, and can be deleted once it is left", in `web/tests/truth.spec.ts`.
