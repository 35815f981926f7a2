# A sleeping phone can miss a push if its relay fails, and pushes cover only 4,096 groups

Bug: KA29

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A sleeping phone can miss a push if its relay fails, and pushes cover only 4,096 groups.

- **What.** A sleeping phone can miss a push if its relay fails. Pushes cover only 4,096 groups
- **Harm.** Delay
- **Recorded in.** `bugs/uw1-…:17`, `bugs/st1-…:22`
- **Evidence.** Inferred

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
