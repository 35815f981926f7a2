# A relay asked for the operator after only a minority's faults

Bug: LE4

Found by: the repeated check of the promises at `95ca3a0f`.

Open: Under piled-up faults, a relay can say that it waits for `hawser admin resume` although only a minority has stopped.

**How it showed.** Once in `melee.py`, seed 716715806, and once in a recorded run with storms. Both scripts had held at `8c198bde`.

**Not reached.** It was not traced, and may have come with the fix of [ED4](ed4-one-cut-link-stops-a-cold-start.md). In the recorded run two relays of five had lost their disks while a third was cut off, and that fix lets a cold start go round a cut.

**Test.** None fails reliably. `SEED=716715806 audit/promises/melee.py BINARIES` repeats the plan.
