# A contact who uses a group's name first gets what is sent to that name

Bug: KA15

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A contact who uses a group's name first gets what is sent to that name.

- **What.** A contact who uses a group's name first gets what is sent to that name
- **Harm.** Leak
- **Recorded in.** `bugs/ee5-…:15`. Guide: `docs/cli.md:39`
- **Evidence.** Inferred

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
