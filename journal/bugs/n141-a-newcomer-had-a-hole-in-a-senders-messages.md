# A newcomer read one message of a sender, and not the next

Bug: N141

Found by: a run of `workloads/flood-tide.toml` on forty relays; by whom is not recorded.

**How it showed.** In [`flood-tide.toml`](../runs/faults-under-load-up-to-0-1-0.md#forty-relays-on-thin-links), on a release build of `ee4eeaf`, the checker failed P9. A device that was added in epoch 3 read a sender's messages 24 and 25, which were
of that epoch. Messages 26 and 27 were of epoch 2, and it showed them as undecryptable. It read 28 and the rest.

**Cause.** A sender that repeats its messages after a commit seals them again for the new epoch. The gate took any ciphertext that had the next number and an epoch in the window, and an addition does not close the window.
So it could take one message's new ciphertext and then the next one's old, if that was still on its way. The newcomer was no member of that epoch, so it was not strictly owed that message, but it was left with a hole in a sender's order.
We infer that a flight which [has been cut short](n106-a-surge-put-every-relay-out-of-touch.md) makes this likelier, since only the first messages are then sealed again.

**Fix.** Each seat remembers the epoch of its latest message, and the gate refuses a message of an earlier one with `WRONG_EPOCH`. The sender then seals it again, as it does after a removal.
That epoch is part of the replicated state, so a new leader knows it too.

**Cost.** It is one more rule of the protocol, and eight bytes for each seat. The sequencer's stored format is now 9. A refused message is one round trip later.

**Tests.** `a_newcomer_that_reads_a_senders_message_can_read_its_next` forces that order, and `a_senders_epochs_never_go_back_even_under_a_new_leader` tests the gate alone. Both fail without the fix.
The model in the gate's fuzzer has the new rule too.
`flood-tide.toml` was run once more, on a release build of `7b938cb7`, and held every promise. That shows little by itself, as most runs before the fix did too.

**Attacked independently,** with nothing found. By reading, a sender always seals for its current epoch, and one that is behind its own latest message, as a restored copy can be, seals again once it has read that commit.
The rule refuses only ciphertexts that a removal could already have had refused. 900 fresh simulator seeds passed: 400 plain, 200 hostile, 200 with restored phones and churn, and 100 with poison.
