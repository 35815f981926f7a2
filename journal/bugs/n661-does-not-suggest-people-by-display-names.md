# `@` does not suggest people by display names that have not been on show

Bug: N661

Found by: the checks of the unreleased work at `4b984d6`.

**How it showed.** `@qui` did not suggest Dara Quinn.

**Cause.** Names were fetched only for those who already matched.

**Fix.** The names of the first 250 people are fetched, whatever is typed. Searching the directory would give the relays a word of the message, so in a larger group the rest are found by their handles, or by names that have been on show.

**Test.** "a mention is of the person who is meant", in `web/tests/truth.spec.ts`.
