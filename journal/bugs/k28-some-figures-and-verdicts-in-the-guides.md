# Some figures and verdicts in the guides are out of date

Bug: K28

Found by: the review of the project's own records at `414cbc76`.

**How it showed.** Some figures and verdicts in the guides are out of date.

**Cause.** Changes did not rewrite what they had outdated.

**Fix.** The guides now have the latest run of `flood-tide`, the goals for overload as N330 measures them, and the exceptions to losing a minority. The list of promises names the open bugs that it lacked.

**Test.** None, as only documents changed.
