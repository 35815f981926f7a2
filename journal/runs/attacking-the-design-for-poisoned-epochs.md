# The design for recovering poisoned epochs was attacked before it was built

The design for [X3](../bugs/x3-a-poisoned-epoch-cannot-be-read.md) has each member keep every epoch's secret, masked by a value from the epoch before or
encrypted to other members' leaves, and hand those to a member that asks. Somebody who had written none of it read the design and a prototype, looking for
ways to break the promises that matter more. Nothing was run, so each finding is an argument. The journal of X3 says what was built in the end.

**The root of the worst findings.** A mask does not depend on the commit secret, so a chain of masks runs through every key change and every removal. One old
secret and an unbroken run of masks open the whole run.

| Finding in the prototype | Remedy proposed |
|---|---|
| One stolen disk opened up to 60 days. Its last resort's secret and the relay's copy of a Welcome give an old epoch's secret, and its own masks give all later ones. | Store no mask for the epoch in which the device first replaces a leaf that came from a key package. |
| The range of epochs that a device may ask for only grew, so a thief that rejoined read back to the phone's first reseat. | Keep disjoint ranges, each starting at the device's last message or key change. |
| Answers went ahead of the messages that wait for a removal or a revocation, and so reached a device that the supplier knew to be stolen. | Hold answers as messages are held. |
| Held messages skipped the checks for replay, order and the window. A relay often has two ciphertexts of one message, and could have both shown. | Apply those checks as messages are released. |
| A request could be replaced by an older one, lost with no retry, or have its key destroyed by a false answer. | Order requests by record, ask again on a timer, and accept any answer to the key. |
| An honest sender that had lost what it kept held up its own later messages for 60 days. | A sender that is awaited answers even with nothing. |
| A deletion from the sender's other device overtook the held message, which was then shown. | Keep a person's messages in one queue, or remember the deletion. |
| One false answer cost its victim a million X25519 operations, and repeated poison filled its disk. | Try only the one key that fits, and cap what is kept. |

**What held.** A removed device with all its keys and all relay data gets nothing, because masks leave a disk only inside a message of the current epoch. A
newcomer, a device that is added again and a reused leaf get nothing from before their seat. No false secret passes the confirmation tag, and no pad is used twice.
All this rests on wiping what is kept whenever a device takes a tree on the relay's word.
