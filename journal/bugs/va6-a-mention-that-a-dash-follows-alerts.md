# A mention that a dash follows alerts nobody

Bug: VA6

Found by: the independent test of the clients at `414cbc76`.

**How it showed.** `@ben—stop`, `stop—@ben` and `-@ben` alerted nobody.

**Cause.** Dashes were folded into hyphens, which count as part of a word.

**Fix.** An en or em dash ends a word, though it still matches the hyphen in a handle. Hyphens before an `@` count only after a letter or digit.

**Test.** "a mention is of the person who is meant", in `web/tests/truth.spec.ts`.
