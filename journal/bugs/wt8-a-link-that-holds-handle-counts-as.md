# A link that holds `/@handle` counts as a mention

Bug: WT8

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** `https://www.youtube.com/@mia` mentioned mia.

**Cause.** Any `@` that no letter came before began a mention.

**Fix.** One that follows a slash in a link does not. `@ada/@ben` is still two mentions.

**Test.** "a mention is of the person who is meant", in `web/tests/truth.spec.ts`.
