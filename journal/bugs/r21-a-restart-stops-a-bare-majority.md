# With the largest minority dead, one restart stopped the cluster

Bug: R21

Found by: the independent review of `48cb672` (consensus; the promises, checked from outside).

Open: While the largest minority is down, one more relay's reboot, `systemctl stop` or restart without a `run_dir` stops reads and writes until the others return or are declared dead, and so does one relay that stays down after a power cut to all; nothing is lost.

**How it showed.** With one relay of three down, `systemctl restart` of another left both waiting for the first.

**Cause.** A restarted node [cannot trust its disk](../decisions/every-restart-is-suspect.md), so it had no vote until a leader had caught it
up, and a [cold start](../decisions/cold-starts-are-unanimous.md) waits for every node.

**Fix.** A process now keeps its replica ids if it can show that its log has lost nothing ([`witness.rs`](../../crates/cluster/src/restart_marker.rs)).

- Each write bears a random stamp, and that of the write before. After the sync, and before anything is acknowledged, the stamp and the ids go in a *witness*: a file in
  `cluster.run_dir`, which must be on a `tmpfs`. Serial numbers would not do, as they repeat after a disk is put back.
- A new process keeps the ids if its log ends with the witness's write or the next one. Before it acts, it syncs the log and renews the witness, or clears it if it does not match.
- Votes are still not written down. A replica that keeps its id casts none in the term that it finds.
- A learner's id is not kept. A node that keeps its votes still serves nobody until it has checked its share of history.

| What happened | What the next process does |
|---|---|
| A kill, at rest, or between a write and its sync or its answer | It keeps the ids. |
| A reboot | It draws new ids. The file is gone, and a copy would fail its checksum, which covers the id of the boot. |
| The disk or the directory is put back from a copy under a running machine | It draws new ids, unless the copy lacks nothing that was acted on. So it does if [newer files are left in place](n63-a-backup-copied-over-the-log-kept-its-votes.md). |
| The witness is put back from a backup too | It [draws new ids](n64-a-restored-witness-was-believed.md). |
| A write or a sync fails, the relay [panics](n65-a-panic-left-the-witness.md), or the log cannot be opened | It draws new ids. The witness is destroyed, since what can be read may not be on the disk. |
| A second process starts on the directory, or on a copy | The witness is locked, so that process has no ids, and the first loses nothing. |
| A snapshot of the machine is resumed **with its memory** | It keeps the ids unless the hypervisor [tells it](n44-a-relay-resumed-with-its-memory.md), and that is not safe. See below. |

**Snapshots with memory.** These were never safe, since the running process goes back with its ids. The witness would extend that to a snapshot that is taken while the relay is stopped.
So the systemd unit keeps the directory only through a restart, and `systemctl stop` empties it. A restart used to cure such a node. Now it halts and destroys its witness when a leader's heartbeat shows
that it has forgotten entries. If its vote is asked for first, it can fork a shard, [as before](n44-a-relay-resumed-with-its-memory.md). The guide says to boot from such a snapshot's disk.

**Tried.** [A patch](../tried/votes-outlast-a-stop-or-an-even-list.patch) on `18537e5b` had two fixes, among other changes. Both were undone, as an independent test showed that they could lose messages and fork a group, which is worse than this bug.

- A node that could not be spared [left its votes with a peer](../decisions/a-clean-stop-leaves-its-votes.md) as it stopped. That caused GC1 and GC7.
- An even list started cold without the missing nodes, if every majority had to have a node that was present and had lost nothing. That caused GC3 and GC5, and widened GC2.
  `a_bare_majority_of_an_even_list_outlasts_a_reboot_even_onto_an_old_disk` and `an_even_list_resumes_after_a_power_cut_to_all_without_one_node_but_not_without_two` are now expected to fail.

Neither was in the model. Each of those entries names what another attempt would need.

**Proof.** There is no whole fix, as a power cut on an odd list cannot be made safe. Of nodes A, B and C, let an entry be on B and C alone. C is cut off, and at the same moment B reboots. If B's disk was put back from
before that entry, then A and B hold exactly what they would if the entry had never been written, and hear the same. Resuming in the one case means resuming in
the other, which loses the entry and can accept a second commit for its epoch. Anything that B writes to prove its disk current goes back with the disk. Dropping
C automatically is unsafe too, as it may only be cut off. `hawser relay --check` warns if the cluster has no node to spare, and so does a relay that is told to stop.

**The model** was extended first. A process may restart at rest, lose an entry or a commit index that it had not written, or be killed between a write and its answer, and a disk may go back under a running machine.
It finds no fork in 1,087,012 states (two terms, two faults) and 2,659,145 (three terms, one fault; in `make soak`). Without the comparison of stamps, the renewal on opening, or the rule on votes, it finds one (`each_rule_of_the_restart_marker_is_needed`).

**Cost.** There is one more setting, about 30 more bytes in each write to the log, and one write to a file in memory after each sync. A node that keeps its votes may vote, and lead, before it has checked its share of history, as in a cold start.

**Tests.** `a_bare_majority_outlasts_the_restart_of_one_of_its_processes` now passes, and `two_relays_of_three_outlast_restarts_of_their_processes` shows it on real relays.
The rest of `bare_majority.rs` tries the rows above in the simulator, and `witnesses.rs` tries them on real files, but for the reboot and the failed write, which is tried on a real relay.
`every_fault_leaves_one_history_when_processes_keep_their_ids` mixes them with all other faults, and so does `every_promise_holds_when_killed_processes_keep_their_votes`, with `HAWSER_HARSH=witness`, in the whole system's simulator.
`the_checker_catches_a_restart_marker_that_is_believed_of_any_disk` is a planted bug. `a_bare_majority_outlasts_the_reboot_of_one_of_its_machines` and
`a_majority_resumes_after_a_power_cut_to_all_although_one_node_stays_down` are expected failures. The unit has not been run under systemd.

With `HAWSER_HARSH=witness,halves,pounce,members,strict`, which puts back the log or the archive alone with no reboot, 1,500 fresh seeds from 59424764438157 passed. Three real relays with a `run_dir` were killed or
lost their unsynced writes 47 times in 100 s under load, 15 of them while the third was cut off, and every promise held.

**Tests that changed.** The simulator's `kill` now leaves the witness. The older scenarios and seeds call `stop`, which does exactly what `kill` did, so they still try restarts under new ids.
That was checked independently: `stop` is `kill` and the loss of the witness, and every older use has it. The harness and the audit scripts have no `run_dir` unless the machine has `/run/hawser`, so their restarts are as suspect as before.

**What the proof leaves out.** It covers a reboot just as the other node is lost, and a power cut to all. [An independent review](../runs/changed-checks-and-new-proofs-were-reviewed.md) noted that while C is long down,
A and B could agree that every quorum needs both, after which either could vouch for the other. That was not built, as it is not plainly safe.

- The survivor would have to change the voters without a quorum. That is a cold start which is not unanimous, like the one that caused GC3, and it leaves C without the new mark, which caused GC5.
- C could not vote on its return until both had agreed to that, so it would need a second such rule, or losing A just then would stop a majority that goes on today.

[An independent review](../runs/changed-checks-and-new-proofs-were-reviewed-again.md) found that the proof holds only for an odd number of nodes.

**Proof, for a minority that has long been down,** on an odd list. A and B are up, and C has been down for days. Suppose that A and B go on after B has rebooted, which takes a time T.

1. In one run, that is all that happens.
2. In the other, C returns just as A is cut off. B and C confirm an entry within T. Then C is cut off, and B reboots onto its disk from before that entry.

A and B end with the same disks, and A has heard the same silence of T. So they go on in the second run too, and lose that entry, although only one disk was lost.
Hence a cluster that outlasts B's reboot must keep B and C from confirming anything for T after they lose A. That is the same stall, with a majority up, and it comes with no reboot at all.
For 2f + 1 nodes, let A and C each stand for f. So agreeing that every quorum needs both A and B would move the stall, and not end it.

**Where each case stands.**

| Case | State |
|---|---|
| An odd list: a reboot just as the last spare node is lost, or a power cut to all | Proved to have no fix, unless a counter outside the disk is trusted. None was built |
| An even list | No proof is possible, as half of the nodes share one with every majority. One fix was built, forked groups (GC3, GC5), and was undone. No second was tried |
| A clean stop | No proof is likely, as a peer can vouch for the disk. One fix was built, lost messages or forked groups (GC1, GC7), and was undone. No second was tried |
| An odd list: a reboot while the minority has long been down | Proved only to move the stall |
