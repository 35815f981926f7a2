# A captured relay could end a direct conversation by replaying a lifted block

Bug: KA17

Found by: the review of the journal at `598afa08`.

**How it showed.** Bo blocked Ana, unblocked her, and began a conversation, while his tablet was off. A relay showed the tablet the block and not its lifting, and the tablet left for all of his devices.

**Cause.** Any device that holds a signed block [ends the conversation](dm2-a-block-left-the-conversation-open.md). The signature outlasts the lifting, which only the relay could tell of.

**Fix.** The device first [asks a majority of the nodes](../../crates/device/src/group/checks/standing_block.rs) whether that block stands. The device on which the user blocks still leaves at once.

- A list keeps only 512 lifts, and a captured relay can write to it. It could push the lift out, and then have the nodes take the block again. So they uphold no block in a list whose lifts are full.
- The question goes in fields that every release's attestation covers. A new field would have needed the cluster's version, which is the relay's word. Nodes of 0.2.0 uphold every block, so nothing waits for an upgrade.

| Other option | Why not |
|---|---|
| A block ends no conversation that began after it was made | When that began is the relay's word. And a block that is made offline would miss one that begins before it is sent |
| The blocking device names the conversation | It may have to ask a relay which that is, and 0.2.0's devices name none |

**Cost.** One Lookup, before another device's block ends a conversation. After a person's 512th lift, her block ends only the conversations that the blocking device has. The relays still [take no message](xd18-a-block-leaves-some-conversations-open.md) of his in the rest.

**Test.** `nor_does_one_that_a_captured_relay_replays`, for both ways.
