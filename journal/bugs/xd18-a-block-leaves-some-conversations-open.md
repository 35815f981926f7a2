# A block did not stop a direct conversation that no connected device had joined

Bug: XD18

Found by: the design of [the fix of XD2](../decisions/only-declining-stops-reading.md), as what it leaves.

**How it showed.** Bo blocks Ana on a tablet that is not in their conversation, while his phone is off. She goes on writing, and her messages are saved.

**Cause.** A block ends a conversation by a leave, which only a device that has joined can make.

**Fix.** The group's leader takes no message there from somebody whom the other has blocked. It says "not now", so that a relay's word alone ends nothing and fails nothing. Her messages wait as `blocked`, and fail when one of his devices makes the leave, or go if he unblocks her. Her own leave does not wait behind them.

A request that her devices have not joined is never ended, so that wait can last. At first the sender counted it as work, and never came to rest, which seed 8200337 of `--people --direct` showed. It is now a wait for another device.

**Cost.** One lookup for each of the two people, for each message of a direct conversation.

**Test.** `a_block_stops_his_messages_while_no_device_that_could_end_it_is_connected`.
