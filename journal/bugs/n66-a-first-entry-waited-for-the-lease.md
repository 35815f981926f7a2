# A leader's first entry waited for the lease, and a rollback went unnoticed

Bug: N66

Found by: a run of the simulator; by whom is not recorded.

**How it showed.** In the simulator, a cluster was put back from a backup that held a revocation which its shard had yet to acknowledge. A phone that connected as soon as the relay was ready
was not told that the log had lost a record which it had read.

**Cause.** A rollback is detected by the time between one leader's last entry and the next leader's first, so that first entry must be applied before any node serves. It shared a batch with
the acknowledgement, which [waits for the old lease](a24-a-deposed-leader-writes-old-epoch-messages.md). The archive's entries do not wait, so the node became ready first.

**Fix.** An entry that must wait for the old lease begins a new batch. Messages that came before it no longer wait with it either.

**Cost.** None.

**Test.** `a_rollback_is_noticed_at_once_though_the_new_leader_has_a_revocation_to_acknowledge` fails without the fix.

Checked independently, by reading: the first entry is appended before any request is routed to the new leader, and before the archive is told who leads, also when a reign begins late. No fault was found.
