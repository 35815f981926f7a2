# Newer disks on a majority lost an acknowledged message to the restored minority

Bug: SC2

Found by: the independent test of the operator's tools at `e8b29c23`.

**How it showed.** Relays were backed up, one message was sent, and the power was cut. All were restored and resumed. The newer disks were then put back on two of three, and the message was overwritten in silence.

**Cause.** Logs were compared by their saved commit index, which lags. The acknowledged entry passed for an uncommitted one.

**Fix.** Every log that a cold start has seen has its term. Entries at its place in a log of an earlier term [are replaced only if most logs took part in it](../decisions/cold-starts-mark-the-log.md). If most logs have such entries they prevail, and otherwise the cold start waits and names the nodes.

**Test.** `newer_disks_on_a_majority_prevail_though_they_never_saved_their_commit`.
