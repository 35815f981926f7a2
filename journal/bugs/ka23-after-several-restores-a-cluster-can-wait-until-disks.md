# After several restores, a cluster can wait until disks are emptied by hand

Bug: KA23

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: After several restores, a cluster can wait until disks are emptied by hand.

- **What.** After restores, the cluster can wait until disks are emptied by hand. It takes a renewed key or a cold start in between, or two cold starts' marks in the other order
- **Harm.** Hang
- **Recorded in.** `bugs/sd3-…:19`, `bugs/fe3-…:14`. Both are filed as fixed
- **Evidence.** Inferred

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
