# After a poisoned commit, members dropped messages whose keys they held

Bug: X1

Found by: the independent review of `48cb672` (the promises, checked from outside).

**How it showed.** On real relays, `audit/promises/poison.sh` spoilt the commit for epoch 2 in a group of 40. Five honest messages
of epoch 1 were acknowledged just after it, and nobody read them.

**The cause.** The gate takes a message for an earlier epoch for up to 20 seconds. A device that could not use a commit wiped all its
keys at once, as it had only one state for "may not send" and "cannot read".

**The fix.** These are now apart. A device that is waiting to rejoin keeps its keys as a *reader*, which no code that encrypts or signs can reach.
The reader's window moves with every commit, as the gate's does, and it is wiped by the first record after its last epoch has left the
window. A rejoin or a reseat closes the window, so the device never needs two sets of keys.
[M2](m2-one-expired-record-cost-all-the-rest.md) and [M3](m3-a-restored-device-gave-up-its-keys.md) use the same reader.

A device also used to forget every sender's last number in a gap. It now keeps that as a floor, so that a relay cannot replay a message
to a reader, and stops counting only the senders whose messages it has missed.

The simulator and the checker no longer excuse a message inside a gap if the device had entered its epoch. Messages of the
poisoned epoch itself are [X3](x3-a-poisoned-epoch-cannot-be-read.md).

**The cost.** The device's store has a new format. The secrets of the last good epoch stay on the device for as long as the window's
message keys would have, where they used to go at the poisoned commit.

**The tests.** `a_message_of_the_epoch_before_a_poisoned_commit_is_read` and
`keys_that_are_kept_for_reading_outlast_a_restart_and_leave_the_disk_with_the_window`.
