# A change was never called off if the new nodes could not write

Bug: JD1

Found by: the independent test of the record against every promise at `5af2dfa2`.

**How it showed.** Two of three nodes were being replaced, and writes to both new nodes' archives failed. No file could be sent, and no message once the backlog was full, although every voter was sound.

**Cause.** The fix for [N166](n166-a-loss-during-a-change-stops-archiving.md) counted a node that was up and had room. Status had its own copy of that rule, which also left out a node that cannot write.

**Fix.** Both use one rule, `DiskSpace::stores_fragments`.

**Cost.** The operator must repeat such a change.

**Test.** `a_change_is_called_off_if_the_new_nodes_cannot_write_their_archives`.
