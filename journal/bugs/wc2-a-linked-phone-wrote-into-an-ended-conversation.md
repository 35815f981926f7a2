# A linked phone queued an offline message in a conversation that had ended

Bug: WC2

Found by: the independent test of the core after `598afa08`.

**How it showed.** A tablet listed a conversation as ended, with only its history. Offline, it ran `send @ben`, and the message failed when it connected.

**Cause.** With no connection it guessed the generation from the groups in which it had had a seat.

**Fix.** The guess is above every generation of which it has history too, by a link or a restore. If that one is still open, the queue moves there.

**What is left.** A phone that has no trace of an ended conversation still guesses it, and the message fails visibly. The relays cannot tell that from a first message whose reader has begun and left the conversation meanwhile, which must not start it again.

**Test.** `audit/bugs/device/wc2_a_linked_phone_writes_offline_into_an_ended_conversation.py`.
