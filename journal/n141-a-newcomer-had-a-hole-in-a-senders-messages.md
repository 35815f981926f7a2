# A newcomer read one message of a sender, and not the next

Bug: N141

Open: If a member's messages are held up on their way while somebody is added, the newcomer can read one of them and find the next undecryptable, because that one was encrypted before the addition; the other members read them all.

**How it showed.** In [`flood-tide.toml`](../docs/reliability.md#forty-relays-on-thin-links), on a release build of `ee4eeaf`, the checker failed P9. A device that was added in epoch 3 read a sender's messages 24 and 25, which were
of that epoch. Messages 26 and 27 were of epoch 2, and it showed them as undecryptable. It read 28 and the rest.

**Cause.** A sender that repeats its messages after a commit seals them again for the new epoch. The gate takes any ciphertext that has the next number and an epoch in the window, and an addition does not close the window.
So it can take one message's new ciphertext and then the next one's old, if that was still on its way. The newcomer was no member of that epoch, so it is not strictly owed that message, but it is left with a hole in a sender's order.
We infer that a flight which [has been cut short](n106-a-surge-put-every-relay-out-of-touch.md) makes this likelier, since only the first messages are then sealed again.

**Fix.** None has been tried. The gate could refuse a message whose epoch is before that of its sender's last, so that the sender seals it again.

**Cost.** None.

**Test.** `a_newcomer_that_reads_a_senders_message_can_read_its_next` forces that order, and is expected to fail.
