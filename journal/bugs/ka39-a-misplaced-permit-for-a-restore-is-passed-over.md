# A misplaced permit for a restore is passed over in silence, and `status --json` does not show that the time lags

Bug: KA39

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A misplaced permit for a restore is passed over in silence, and `status --json` does not show that the time lags.

- **What.** A restore's permit in the wrong folder is passed over in silence, and the error then blames the network. `status --json` does not show that the time lags. `renew` renews a revoked edge if no relay answers
- **Recorded in.** `runs/a-newcomer-follows-the-guides.md:56,59`, `runs/trying-to-break-cold-starts.md:30`, `bugs/eg5-…:15`
- **Evidence.** Inferred

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
