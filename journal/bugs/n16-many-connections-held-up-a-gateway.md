# One person's connections held up a gateway's thread

Bug: N16

Found by: not recorded.

**How it showed.** One person opened 512 connections to each gateway thread, sent each a frame of 19,000 Pings but for its last byte, and then sent the last bytes together.
A bystander's message took 3.1 s on a real relay, on a loaded machine. Every stated limit was kept.

**Cause.** People [took turns at the node's thread](h6-searches-kept-out-messages.md), but not at a gateway's. Each round read 8 KiB from every greeted connection that had any, with no bound on
the time, although one byte can end a frame of 15 MiB. The allowance for Pings is a connection's, so a person had it 512 times.

**Fix.** [`unread.rs`](../../crates/relay/src/runtime/devices/unread.rs) gives a person four reads among a round's live traffic, and none for a connection that is in the middle of a large frame.
The rest wait with bulk input, where all of a person's connections share one turn.

**Cost.** One more look-up in a small map for each read. A person's devices that send large frames through one gateway thread at once share one device's rate when it is busy.

**Tests.** `one_persons_connections_take_one_turn_at_a_gateways_thread` counts the Pings that are handled before another person's commit: 320,000 without the fix, and at most 8,000 with it.
Its timed form, an ignored benchmark in `hostile/floods.rs`, gave 18 ms after the fix.
