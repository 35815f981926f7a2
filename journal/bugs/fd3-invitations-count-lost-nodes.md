# Invitations count the nodes that a restore has lost

Bug: FD3

Found by: the independent test of the fixes at `ea738072`.

**How it showed.** Three nodes grew to six, and the three were restored and resumed with `--not-members`. Somebody who was invited two days later could neither write nor add. This was what remained of [SD5](sd5-a-count-helped-for-a-day.md).

**Cause.** An invitation counts the nodes that the folder lists. A folder unlists a node when the cluster says that it has left, and a restored cluster has never heard of these.

**Fix.** `resume --not-members` unlists them once the cluster runs. In a copy of the folder that still lists them, `invite` refuses if the live nodes could not convince the device, and gives that command.
`status` and `wait` still ask such nodes, in case they run as a second cluster. To put the cluster's own number in the invitation would let one captured node say that it is the last.

**Cost.** Each copy of the folder needs the command once. A certified node that was never added, and does not answer, delays `status` by its timeout.

**Test.** `no_invitation_counts_the_nodes_that_a_restore_has_lost`.
