# A deposed leader wrote old-epoch messages after a removal

Bug: A24

Found by: the independent review of `48cb672`, by reading, for its ledger of known faults. Both parts had been written down before, and who first saw them is not recorded.

Open: A relay whose wall and monotonic clocks both stand still while it is cut off, as they may in a paused virtual machine, can write a message to its own disk after a removal, and the removed device could read it if it obtained that disk.

**How it showed.** In the simulator, a leader is cut off from its peers, and perhaps paused, while an admin
removes two phones and three others keep sending. In 26 of 32 runs the old leader's log grew by a message after the admin had seen the
removal committed. Five of those had no pause. Such messages are never committed, acknowledged or served, and are overwritten when the node returns.

**Cause.** The leader [runs the gate at its own tip](../decisions/gate-before-append.md), and appends before any follower has answered. Until it finds that
it has lost its majority, it does not know of its successor's removal.

**Fix.** A leader lease, for which only removals wait ([`lease.rs`](../../crates/cluster/src/replica/lease.rs), [`fenced.rs`](../../crates/relay/src/consensus/fenced.rs)).

- Each heartbeat says when it was sent, and its answer repeats that. The lease runs for 500 ms from the last heartbeat that a quorum has answered.
- A batch with a message is appended only if the lease covers the time at which the batch ended. Otherwise it waits in memory for a later heartbeat's answers, and is dropped if the leader steps down.
- A monotonic clock that goes back, or on which the wall clock gains, ends the lease until a later heartbeat is answered. That covers a machine that was suspended.
- A new leader takes messages at once. It appends no removal, departure or acknowledgement of a revocation in its first 650 ms, counted on a clock that a leap forward advances by at most 150 ms.

So every message that reaches a disk had come to its leader before any successor's removal was even proposed. A pause between the check and the write does not matter, as the check is of when the message came.

**What stays open.** The lease trusts the old leader's clocks. If neither counts a pause, the leader wakes with its lease seemingly in force. These remedies need no clock, and none was kept:

- *Hearing from a majority before each append* is this same code with a lease of zero, and a batch shares the confirmation. It was tried, and the open case then passed. But with nine nodes in three
  regions, in the simulator, an acknowledgement took 220 to 340 ms in place of 100 to 120. A heartbeat sent for each batch would at best leave one more wide-area round trip, 70 ms, in every message, against the 15 ms
  above distance that the README states.
- *Having the leader write last* is not enough beyond three nodes, since the followers on its side of a partition write too.
- *Sealing each entry with a key of which every node gets a share* makes a minority's copies worthless. But then the one survivor of an entry's majority cannot read it either, and acknowledged messages would be lost with a minority.

**Cost.** Heartbeats and their answers are up to four bytes longer, which changes the peers' protocol. A leader that is in touch waits for nothing while a round trip to a majority and two heartbeats take under 500 ms. Beyond that, messages wait for the excess.
After any change of leader, a removal waits for up to 650 ms, and what follows it in that shard waits behind it.

**Tests.** `a_deposed_leader_writes_no_message_that_a_removed_device_could_read` now passes, as does `a_deposed_leader_that_was_suspended_writes_no_message_that_a_removed_device_could_read`. `a_new_leader_takes_messages_at_once_but_no_removal_until_the_old_lease_has_ended` and
`no_lease_runs_once_a_successor_has_outlasted_it` cover the successor's side, and `a_leader_that_is_in_touch_with_a_bare_and_distant_majority_never_lacks_its_lease` the cost.
`a_deposed_leader_whose_clocks_stood_still_writes_no_message_that_a_removed_device_could_read` is expected to fail.
The first test's body became a helper that can also stop the clocks. That was checked independently: with both clocks running it has the same seeds, pauses and limit as before.

## The default policy let any member remove any other

This other part of the bug is fixed.

**How it showed.** In a group that a program made with `Policy::default()`, an ordinary member removed the group's creator.

**Cause.** The default was the schema's empty message: no admins, and anyone may do anything. The command line and the web app set a stricter policy, but the library did not.

**Fix.** In the schema, `remove` now defaults to admins. `create_group` makes the creator the admin if the policy leaves something to admins and names
none, and `found` refuses such a policy. The old default is `Policy::open()`.

**Cost.** `Policy` has moved to a proto2 file, as proto3 has no such defaults. Its three rules are always encoded, which takes up to six more bytes in a group's context. A policy
from before this change that let anyone remove now reads as leaving that to admins.

**Test.** `by_default_the_creator_is_the_admin_and_no_other_member_may_remove`. Every test that used `Policy::default()` now uses `Policy::open()`, which is the same policy as before.
`a_commit_may_be_only_as_large_as_what_it_does` pads a policy by repeating a field. It now repeats `remove`, so that the policy is still the open one.

Those changes were checked independently. `Policy::open()` has the three rules and the empty list of the old default. The padded policy has the same length as before, and still decodes as the open one, so
the commit is refused for its size alone. Two examples keep `Policy::default()`, and remove nobody.
