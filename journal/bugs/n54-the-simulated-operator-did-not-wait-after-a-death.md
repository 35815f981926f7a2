# The simulated operator did not wait after declaring nodes dead

Bug: N54

Found by: a soak of the simulator with harsher faults; by whom is not recorded.

**How it showed.** Seed 38085031014089 of `e314436`, with `HAWSER_HARSH=wide,replace,calloff,tiny,lasting,pounce,finale`, lost history. Four nodes of ten were destroyed, and two more were emptied four seconds later,
before the newest three had rebuilt their fragments.

**Cause.** The four were declared dead while their removal was under way. Elsewhere the simulated operator counts a dead node as damaged until the others call history safe, since
[a death brings no fragments back](../../docs/operations.md#after-a-loss). Within a replacement it stopped counting them as soon as they were off the list, and so allowed more than a minority to be damaged.

**Fix.** It waits there too. The guide now says that `declare-dead` returns before history is repaired.

**Cost.** None. No check was changed. That was confirmed independently, by reading: six nodes of ten are more than the promised minority, and the operator waits only for the nodes' own word that history is safe, so a word that comes too early still ends in a loss.

**Test.** None: only that soak showed it, and other fixes have since changed what the seed does.
