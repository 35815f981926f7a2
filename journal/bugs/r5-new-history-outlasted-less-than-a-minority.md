# After `declare-dead`, new messages were stored so that a minority of the rest could lose them

Bug: R5

Found by: the independent review of `48cb672` (stored history).

## How it showed

Nineteen of 40 nodes were declared dead, on the guide's disks. Ten days later a record was stored, 9 of the 21 crashed, and it could not be read.

## The cause

When history was over its budget, a new segment could need as many fragments as any stored one did. After the loss that was 13, and a majority of 21 is 11.

## The fix

[The same rule as for R1](r1-cut-off-nodes-were-written-off.md): a new segment never needs more fragments than its holders would have after losing a minority. Only a segment that already
needs more may be recoded to a k above that, which is then no higher than its own and is held by every node. A segment that is recoded to give back space stays within the rule.

## What it cost

Space. With 21 nodes a month of history takes 3.55 TB of the guide's 4 TB, where it took 3.0 TB. On smaller disks messages wait until nodes are added. With no slack, each new segment
waits for every node, so a slow one delays a seal by 10 s before it is planned around.

History from before the deaths still outlasts only 8 of the 21 on those disks, until it expires. It was acknowledged under a list of 40, of which 19 are lost already,
so it outlasts 27 of those 40, where 19 are promised. Status says that the disks are too small, and `hawser admin wait` does not return.

## Test

`a_record_that_is_stored_after_the_dead_are_declared_outlasts_a_minority_of_the_rest`.
