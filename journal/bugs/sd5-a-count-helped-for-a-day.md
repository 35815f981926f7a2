# After a restore from before growth, the authority's count helps for a day only

Bug: SD5

Found by: the independent test of the operator's tools at `5af2dfa2`.

**How it showed.** Three nodes grew to six, and the three were restored. The operator resumed them, and published their number. Somebody who was invited two days later could not make a group, and `status` was silent.

**Cause.** The folder still listed six nodes, and invitations count those. A device ignores a count that is over a day older than its invitation.

**Fix.** Since HC3's fix [the nodes sign their own number](../decisions/the-nodes-count-themselves.md) every hour, which is enough while they are a majority of the folder's. [FD3](fd3-invitations-count-lost-nodes.md) was the rest, and its fix corrects the folder.

**Test.** `no_invitation_counts_the_nodes_that_a_restore_has_lost`.
