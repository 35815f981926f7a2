# Nobody could be revoked while only a rebuilding node served

Bug: CS2

Found by: [the independent test of cold starts](../runs/trying-to-break-cold-starts.md), by reading.

**How it showed.** Of three relays, one was drained, one was down, and one had been emptied and was rebuilding. A stolen phone was served, but `admin revoke` failed with "no node is ready".

**Cause.** The operator's commands took *ready* to mean that a node is up to date. An emptied node now serves for hours before that.

**Fix.** The commands on accounts, clerks, operators and the time go by whether a node takes devices. So does the check for a second cluster. Changes of nodes and `resume` still want a ready one.

**Test.** `a_device_can_be_revoked_while_only_a_rebuilding_node_serves` fails without the fix.
