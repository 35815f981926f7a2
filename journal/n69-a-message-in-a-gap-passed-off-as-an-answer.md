# A relay could pass off a message in a poisoned gap as an answer

Bug: N69

**How it showed.** A member cut a device off. The relay then served that device one of another member's messages with the byte of authenticated data that marks an
[Answer](../docs/protocol.md#delayed-messages). The device got the gap's keys and showed the sender's other messages, with no alarm and no notice of the missing one.
Outside a gap, the same change makes the message undecryptable, and that is shown.

**The cause.** A victim does not keep the Answers of a missed epoch, and keeps only some Wants, so it never checks that they were what they seemed. Each still counts as its sender's next number.

**Why it is open.** Keeping them without asking for their keys does not help, as the hidden message may be the only one in the gap, and the relay can withhold the keys too. They would have to be
asked for, and shown when given up, like any message. After a bad confirmation tag, each member's Want is in an epoch that the others have missed. So every victim would hold thousands of Wants in a large group,
and ask because of them. That was judged from the design, and not built. A better way may be for each message to say how many of its sender's earlier ones were for the user.

The attack needs both a hostile member and a lying relay, and the timeline names that member at the gap. Before [X3](x3-a-poisoned-epoch-cannot-be-read.md) was fixed, the member alone could hide the whole gap.

**The test.** `a_relay_that_passes_off_a_message_in_a_gap_as_an_answer_is_exposed` is an expected failure.

Open: A lying relay that works with a hostile member can withhold a message that the member's key change has delayed, and no alarm shows that it is missing.
