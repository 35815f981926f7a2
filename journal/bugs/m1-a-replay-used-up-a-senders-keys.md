# A replay used up another sender's keys

Bug: M1

Found by: the independent review of `48cb672` (devices).

**How it showed.** Mallory took a message of Alice's from the log, encrypted the same signed content under Alice's key
1,000 generations ahead, and posted it as her own. Every other member raised an alarm, and then could not decrypt any of
Alice's next 400 messages, although all of them were acknowledged.

**The cause.** An MLS signature does not cover the generation, and every member can derive every sender's keys. The engine
moved the ratchet as soon as the signature was good. The device compared the signer with the record's sender only afterwards.

**The fix.** `Group::open` decrypts and authenticates a message and changes nothing. The device checks the sender, the
number, the epoch and the policy, and only then accepts the message, which wipes its key. An honest relay names the
device that posted a record, so only Alice can now move Alice's ratchet.

The other ways in which a record moves a secret were read for the same mistake. A commit is staged, and merged only once
its confirmation tag is good. A key package is spent only by a Welcome that opens. A relay and a member together can
still log such a copy in Alice's name. Her next messages are then shown as undecryptable, and that relay could as well withhold them.

**The cost.** None: the message is decrypted once, as before.

**The tests.** `a_member_cannot_make_the_others_discard_a_senders_next_keys`. The gate has since come to
[refuse that replay](a20-false-alarms-against-an-honest-relay.md), so `a_replay_under_a_later_key_uses_up_nothing_even_if_the_gate_lets_it_through` tries the reader alone.
