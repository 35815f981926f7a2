# One false report can keep people out of a restarted group, or stop its restart

Bug: KA21

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: One false report can keep people out of a restarted group, or stop its restart.

- **What.** One false report can keep people out of a restarted group, or stop its restart
- **Harm.** Hang
- **Recorded in.** The same entry, line 26. No guide
- **Evidence.** Inferred

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
