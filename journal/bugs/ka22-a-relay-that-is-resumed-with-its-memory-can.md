# A relay that was resumed with its memory could panic

Bug: KA22

Found by: [the review of collectors and reads](../runs/trying-to-break-collectors-and-reads.md), in the simulator. It has not been shown on real programs, as CRIU did not start on the kernel that was used.

**How it showed.** A follower that was put back with its memory panicked in `raft`, at a heartbeat that committed entries which it had forgotten.

**Cause.** The check for that applied only to a process that had kept an earlier one's votes. A first fix was undone, as the test of a planted bug knew that bug by the panic.

**Fix.** Every follower halts there, and says that its machine has been resumed. That ends its restart marker, so the next process has new ids.

**Tests.** `a_follower_halts_if_its_leader_commits_entries_that_it_has_forgotten`. The random faults put back no machine's memory, so every one of their runs now fails if a node halts for that reason.
`random_faults_expose_a_node_that_keeps_its_old_id` knows its planted bug by that, on the same seeds. This is stricter, as a process that had kept its votes used to halt there unnoticed.
