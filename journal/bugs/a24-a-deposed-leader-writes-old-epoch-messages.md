# A deposed leader wrote old-epoch messages after a removal

Bug: A24

Found by: the independent review of `48cb672`, by reading, for its ledger of known faults. Both parts had been written down before, and who first saw them is not recorded.

**How it showed.** In the simulator, a leader is cut off from its peers, and perhaps paused, while an admin
removes two phones and three others keep sending. In 26 of 32 runs the old leader's log grew by a message after the admin had seen the
removal committed. Five of those had no pause. Such messages are never committed, acknowledged or served, and are overwritten when the node returns.

**Cause.** The leader [runs the gate at its own tip](../decisions/gate-before-append.md), and appends before any follower has answered. Until it finds that
it has lost its majority, it does not know of its successor's removal.

**A first fix** was a leader lease of 500 ms, which a successor waited out before any removal. It trusted the old leader's clocks. If neither counted a pause, as in a suspended virtual machine, the leader woke with its lease seemingly in force.

**Fix.** A batch with a message waits in memory until [a majority has confirmed](../decisions/a-majority-confirms-each-batch.md) that its leader had no successor when it came
([`confirmation.rs`](../../crates/cluster/src/replica/confirmation.rs), [`reservations.rs`](../../crates/cluster/src/replica/reservations.rs)). So every message on a disk was made before any successor was elected. An operator's suspension is confirmed in the same way.

**Cost.** One more round trip to a majority in every message. The peers' protocol is version 15. A removal no longer waits after a change of leader.

**Tests.** `a_deposed_leader_whose_clocks_stood_still_writes_no_message_that_a_removed_device_could_read` was an expected failure.
`no_round_is_confirmed_that_began_after_a_successor_was_elected` and `a_message_that_reaches_consensus_after_its_leader_was_cut_off_reaches_no_log` replace the tests of the lease.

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
