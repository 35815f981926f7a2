# A 0.2.0 phone's first direct message can fail after the upgrade

Bug: WO1

Found by: the independent test of the operator's tools after `598afa08`.

Open: On a cluster that has had a power cut, a first direct message that a 0.2.0 phone wrote offline fails, visibly, if the other person has written meanwhile.

**How it shows.** A cluster has had a power cut at some time, and has finished its upgrade. Offline, Ana's phone of 0.2.0 queues her first message to Ben. He writes to her before she connects. Hers then fails, saying that the conversation has ended. It was never confirmed.

**Cause.** After a cold start, the relays begin conversations under generations that no device can hold from a log that was lost. Ben is given such a one. Ana's phone has guessed generation 0, and that release cannot move a queue.

**Why it stays.** Her phone can only send in generation 0 or fail, so Ben would have had to be given 0 before the relays had heard of her guess. That is safe only if the cold start lost nothing, which relays cannot tell. Otherwise it [loses confirmed messages](rr4-a-lost-conversations-id-can-still-be-used-again.md), which is worse than a failure that she is told of. Updating the phone, even with its queue, ends it.

**Tried,** in [a patch](../tried/every-branch-begins-at-generation-0.patch): a log that had started cold gave generation 0 too. Two starts from one image then offered the same generation, and `no_two_restores_of_one_image_offer_the_same_generation_under_the_same_clocks` failed. That is the loss above, so it was undone.

**Test.** `audit/bugs/device/wo1_an_old_phones_offline_direct_message_fails.py`, expected to fail.
