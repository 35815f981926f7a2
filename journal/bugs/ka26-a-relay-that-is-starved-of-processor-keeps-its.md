# A relay that is starved of processor keeps its shards, and sheds its devices too slowly

Bug: KA26

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A relay that is starved of processor keeps its shards, and sheds its devices too slowly.

- **What.** A relay that is starved of processor keeps its shards, and sheds its devices too slowly. 16% of deliveries were late, against 2%
- **Harm.** Delay
- **Recorded in.** `decisions/one-slow-machine.md:51,58`, `runs/what-was-left-undone.md:24`. SL4 is filed as fixed
- **Evidence.** Read: its test no longer asks for either (KE1)

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
