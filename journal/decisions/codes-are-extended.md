# A node that joins gets one more row of the code, and nothing is recoded

**Problem.** A layout named its nodes once and for all, so the only way to give a new node a fragment was to code the segment afresh on every node. Replacing three
of 40 recoded everything. Worse, recoding while nodes are down has to choose k for the nodes that are up, which is how replacing a dead region
[filled every disk](redundancy-within-a-budget.md).

| Option | Why not |
|---|---|
| Recode (`fc2001a`) | It rewrites 40 disks to fill one, and the nodes that are down lose their fragments |
| Tolerate more missing holders before recoding (not built) | It moves the cliff from three nodes to six, and uses up the slack |
| A new manifest for each segment, with one holder changed (not built) | 2.4 million log entries, and the old holder would delete its copy, so the change could not be called off |
| **One log entry that adds holders to every layout** | |

**The code is extensible.** `reed-solomon-simd`'s low-rate code evaluates one polynomial at successive points, so a parity row does not depend on how many there are. We now
use that code for every shape, and a fragment's name no longer has a total. A test holds the library to this.

**A newcomer takes a vacant slot if there is one,** and otherwise a new row. Vacant slots include those of leaving nodes. Without that, the plain rows of a replaced region would stay lost for
30 days, and a third of reads would have to be decoded from 16 fragments. Old and new then hold the same row, so every count is of rows, not nodes. If both end up staying and
too few rows are left, the segment is recoded.

**The entry promises nothing.** A manifest says only who *should* hold a fragment, so the newcomer just finds that it lacks some, and [they are rebuilt](every-node-rebuilds.md). Nothing is deleted, so
calling a change off needs no work. Applying the entry touches each layout once, and no segment.

Three things had to follow:

- A node deleted any fragment that its manifest did not give it. One that restarted from an older snapshot would have deleted its whole share. It now keeps a fragment for which it may yet be given the slot.
- A report of "nothing lacking" from before an extension says nothing of the new slots, so the leader drops its earlier rounds.
- A node is given slots only once it has finished starting. Otherwise it would owe all history before it could vote, even where the others are enough without it.

**What went wrong.** At first an extension that changed nothing still counted as a manifest. A snapshot leaves out a catalogue of files that has never had one, so a restored node's count fell behind its leader's
for good, and history never settled. The chaos test found it in 2 seeds of 60.

Replacing 3 or 19 running nodes of 40 now recodes no segment. Recoding is left for a list that has shrunk, for space, and for what was written with extra redundancy during an outage.
