# A relay asked for the operator after only a minority's faults

Bug: LE4

Found by: the repeated check of the promises at `95ca3a0f`.

**How it showed.** Once in `melee.py`, seed 716715806, and once in a recorded run with storms. Both scripts had held at `8c198bde`.

**Cause.** A replica judged by its own log whether any election could succeed. An old disk names replica ids that have since been replaced, so whenever there was no leader it saw no quorum running, and asked for the operator.

**Fix.** A replica says that it waits for the operator only if no node that the cold start would wait for has a better log, or on the word of one that has the best. That log holds every committed membership. The ballot's rules are the same.

**Test.** `one_old_disk_does_not_ask_for_the_operator_while_cut_links_leave_no_leader` fails without the fix.
