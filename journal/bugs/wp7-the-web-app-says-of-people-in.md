# The web app says of people in your groups that they are in none

Bug: WP7

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** A request said that its sender was in none of her groups, although they shared one.

**Cause.** A request is also made by somebody who shares only groups that she has not answered, or who has added her to too many.

**Fix.** The banner no longer claims that.

**Test.** "a stranger's group says what is so, and can be deleted once it is left", in `web/tests/truth.spec.ts`.
