# A relay that is resumed with its memory votes as if it had forgotten nothing

Bug: N44

Found by: the simulator, during the fix of R21; by whom is not recorded.

Open: If a relay's machine is resumed from a snapshot with its memory and has no `/dev/vmclock0`, acknowledged messages can be lost and a group can fork, but only with an odd number of relays, several such machines, or a snapshot from a cold start; boot from the snapshot's disk instead.

**How it shows.** It was found in the simulator, while [making restarts safe](r21-a-restart-stops-a-bare-majority.md). Two nodes of three hold the latest entries. One goes down, and the other is put back
with the disk and the memory that it had before them. It then elects the third node, which lacks them.

**Cause.** A [replica's id](../decisions/every-restart-is-suspect.md) is safe because it lives only in memory. Such a snapshot brings the id back without what was done under it. It has always done so for a running process.

**Fix, where the hypervisor tells.** A VMClock device shows a number that the hypervisor changes before a resumed machine runs again. Linux offers it as `/dev/vmclock0`. Firecracker has the device, and so does QEMU with `-device vmclock`.

- The driver [reads the number](../../crates/cluster/src/driver/generation.rs) after it has made each frame or write, and before that leaves. If it has changed, the node halts and destroys its witness, and the next process draws new ids.
  So a resumed machine can at most repeat a frame or a write that the original went on to make.
- The witness's checksum covers the number, for a snapshot that was taken while no relay ran.
- The number is the device's generation counter. An older device has only a marker that live migration changes too, and then that is used.

The better-known VM Generation ID was not used. Linux keeps that id to itself, and at most sends an event some time after the machine has resumed, by when the node may have voted.

**Why the rest cannot be fixed.** With no word from outside, the node holds exactly what it would if it had been paused since the snapshot, and the third node hears the same from it in both cases. After a pause the two must go on, since only a minority is down.
Two signs within the protocol were considered.

- *A leap of a clock, or a long gap,* was not built. A pause shows the same. Giving up the ids on it would let one paused node, or one step of a clock, stop a bare majority, and would still miss a recent snapshot.
- *A peer that remembers a later word from the same process* was built. Peers already dropped frames whose numbers they had seen, but only until the numbers caught up, and the node then voted.
  Now a peer that gets 16 such frames in a row takes no more from that process, and tells it to halt. `a_running_process_that_is_put_back_is_stopped_by_any_peer_that_has_heard_it_since` shows that, in the simulator.
  It misses a snapshot of under two seconds ago, one that was taken while no relay ran, and a third node that has been down or cut off since the snapshot.

**Three more signs** have since been built ([`rewind.rs`](../../crates/cluster/src/rewind.rs)). At each, the node halts and comes back under new ids.

- Its heartbeats count the writes that it has synced under its ids, across restarts. A peer that has heard a higher count takes nothing from it.
- Its peers' heartbeats say how long they have run. If that has grown by a second more than its own monotonic clock, the machine was suspended. A paused process shows no such thing.
- As a leader, it is answered for entries beyond its own log.

After a new process or a gap in the frames, no replica is heard until a heartbeat has passed those checks. The cost is about 12 bytes in a heartbeat, and that a machine which was only suspended for some seconds also loses its votes.

A peer used to forget those counts when its process restarted, and yet kept its votes. They are now in its restart marker, as of its last write, so a node that has its votes has the counts too.
That costs 24 bytes for each peer in that file. `a_machine_that_is_put_back_with_its_memory_does_not_vote_with_a_node_that_has_restarted` fails without it.

So the guide still forbids such snapshots. A node that a leader's heartbeat shows to have forgotten entries stops, and comes back under new ids.

**Cost.** Where the device exists, there is one more system call for each frame and each write. A relay whose machine is saved and resumed with nothing lost restarts without its votes, as after a reboot.
With an older device, so does one that is migrated live. The systemd unit makes the device readable.

**Tests.** `a_running_node_whose_hypervisor_has_resumed_it_sends_nothing_more_and_rejoins_afresh` and `a_stopped_node_whose_hypervisor_has_resumed_it_keeps_no_vote` fail without the fix, and
`a_live_migration_costs_nothing_if_the_hypervisor_counts_generations` passes. They run the real driver, with an ordinary file in the device's layout.
**Nothing was run under a hypervisor, on the real device or under systemd,** and no running process was really put back. What the hypervisors and the kernel do is taken from their sources.

`a_machine_that_is_put_back_with_its_memory_does_not_vote`, `a_machine_whose_clock_stood_still_gives_up_its_ids` and `a_leader_halts_if_a_follower_has_more_of_its_entries_than_it_has` show the three signs.
`a_machine_that_is_put_back_with_its_memory_does_not_vote_with_a_node_that_was_down` has none, and is an expected failure. `a_machine_that_is_put_back_with_its_memory_gives_up_its_ids_on_hearing_its_leader` passes.

**Independent check.** The offsets and the flag agree with the device's published layout, and `systemd-analyze verify` finds no fault in the unit's settings. The kernel fails a read that an update holds up for too long, and the node then restarts without its votes, which is safe.

**Tried.** [An independent review](../runs/changed-checks-and-new-proofs-were-reviewed.md) proposed quorums for elections that meet every commit's in two nodes. On an even list they do already.
On an odd list of any length that takes one node more than a majority, so no list is large enough for it to be free. It was built, as a condition on standing.
The expected failure above then forked nothing, but 39 of the 170 scenarios that were run broke, as no leader was elected while the largest minority was down. It was undone.
By the proof below it would not have been a whole fix either, since a leader that is put back needs no election.

**Proof.** No cluster can both go on unaided when a minority crashes (promises P2 and D2) and be safe from such a snapshot. Take nodes A, B and C, and a moment at which B's machine is saved.

1. C crashes at that moment. A and B must go on, and accept a commit *x* for some epoch.
2. A crashes at that moment, and B and C are paused for a while. They must then go on, and accept a commit *y* for that epoch.
3. C is paused, and A and B, who cannot tell this from the first run, accept *x*. Then A is cut off, what was in flight is lost, B is put back with its clocks stepped forward, and C wakes.

B and C have the same memory, disks, clocks and input in the third run as in the second, so they accept *y*. The argument names no protocol, and so covers any quorum and anything that nodes might remember.
On a longer list, A and C are the two largest minorities, and B is the one node between them, or the two on an even list.
What is left is word from outside the machine, which the relay takes where there is any, or a cluster that stops for its operator at a loss that it is promised to outlast. On three nodes that is any loss.

[An independent review](../runs/changed-checks-and-new-proofs-were-reviewed-again.md) found that the proof holds against P2 and D2, but is a trade-off against the brief, which prefers refusing to forking.

**Even lists.** That review expected one resumed machine to be safe on an even list, as any two quorums share another node. The earlier tests put back only a restart marker.
[These](../../crates/cluster/tests/cluster/scenarios/resumed.rs) put back a running process, taken from a second run of the same seed. They try 4, 6 and 40 nodes, a clock that stood or leapt, and the largest minority cut off or killed.
A follower was safe (`an_even_list_outlasts_a_follower_that_is_put_back_with_its_memory`). **A leader was not,** since it needs no quorum to fork its own term. That is [FE1](fe1-a-resumed-leader-forked-its-own-term.md), and with its fix
`an_even_list_outlasts_a_leader_that_is_put_back_with_its_memory` passes.

FE1's rules missed a leader whose clock showed no leap, in three cases. On an even list [a quorum now confirms each entry's content before it is logged](../decisions/a-quorum-confirms-every-entry.md), which ends them. Each test failed before that.

| Case | Test: `an_even_list_outlasts_a_leader_that_is_put_back_` and |
|---|---|
| A peer that has not heard it since the snapshot still has the old connection. | `before_its_connections_have_closed` |
| No sign shows: the original ran for a moment, and every peer that the copy reaches has restarted. | `with_no_sign_showing` |
| Before it is found out, it is killed or follows a leader that has restarted. | `and_killed_before_it_is_found_out`, `and_follows_a_restarted_successor` |

**What is left** is the proof's case on an odd list, whose expected failure is named above, and two machines that are put back. By reasoning, so is a snapshot of a cold start's candidate during its ballot:
that term's first membership is logged unconfirmed, and the copy's could differ from the original's. A list is odd for as long as its voters are, as after one of forty is declared dead.

`relay --check` warns on a virtual machine that lacks the device, unless the cluster is set to resume unaided.
