# A restore lost the counts of the nodes

Bug: XO13

Found by: the independent test of the operator's tools at `598afa08`.

**How it showed.** Seven nodes became three while a device was away. After a restore it could not send, as it waited for the word of four.

**Cause.** The signed counts, by which a device gets from its number to the present one, were in no backup.

**Fix.** `hawser admin restore` has the authority's key, so it logs the authority's count before it opens the cluster. That serves old files too, and the nodes' changes since the backup.

**Test.** `a_device_that_slept_while_the_cluster_shrank_can_add_people_after_a_restore`.
