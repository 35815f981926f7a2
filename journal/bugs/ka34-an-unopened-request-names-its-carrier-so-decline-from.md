# An unopened request names its carrier, so `decline --from` can pick the wrong one

Bug: KA34

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: An unopened request names its carrier, so `decline --from` can pick the wrong one.

- **What.** A request that has not been opened names its carrier, and not its asker. So `decline --from` can pick the wrong one (inferred)
- **Recorded in.** `bugs/bk2-…:13`
- **Evidence.** Inferred

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
