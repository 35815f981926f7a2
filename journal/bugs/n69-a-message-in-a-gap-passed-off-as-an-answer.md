# A relay could pass off a message in a poisoned gap as an answer

Bug: N69

Found by: not recorded.

**How it showed.** A member cut a device off. The relay then served that device one of another member's messages with the byte of authenticated data that marks an
[Answer](../../docs/protocol.md#delayed-messages). The device got the gap's keys and showed the sender's other messages, with no alarm and no notice of the missing one.
Outside a gap, the same change makes the message undecryptable, and that is shown.

**The cause.** A victim does not keep the Answers of a missed epoch, and keeps only some Wants, so it never checks that they were what they seemed. Each still counts as its sender's next number.

The attack needed both a hostile member and a lying relay.

**The fix.** The sender of a Want or an Answer signs its purpose, number and epoch, in the authenticated data, where a victim can check that without the epoch's keys. One that fails is shown as
undecryptable, as it would be outside a gap. Nothing is checked of a member who may not post, as it has no message to hide.

Holding every Want and Answer like any other message was rejected. After a bad confirmation tag, every victim in a large group would hold thousands, and ask because of them.

**The cost.** The protocol has changed: Wants and Answers are 64 bytes longer. A victim checks one signature for each that lies in its gap.

**The test.** `a_relay_that_passes_off_a_message_in_a_gap_as_an_answer_is_exposed`, which now also tries a Want, and the poisoner's own signature.

Checked independently, by reading: the signature binds the group, epoch, number and purpose, and a number that a Want or an Answer has been encrypted with is not given to a message of the same copy of the device. No fault was found.
