# Each kind of payload is described once, and an older device can pass one over

## The problem

A review counted 16 files that matched on payload kinds, and about 20 that a poll would touch. Amendments were merged in three places.
The native store took any amendment that it did not know for a deletion, so a vote would have compiled and gone unindexed.
And an unknown kind showed as an unreadable message, as every read confirmation would have on an older device.

## The design

`Payload::traits` is one exhaustive match. It gives a kind's target, which *aspect* of that it replaces (the words, one person's response, or the whole),
whom it counts from, its limits, and whether it alerts. `Traits::counts` and `Aspect::supersedes` decide for both delayed messages and conversations.
`MessageView::apply` says how a payload reads, for conversations and for the browser's queue.

## What a new kind touches

These are all the exhaustive matches on kinds, found by search. The compiler names each of 2 to 4.

1. The schema: `crates/protocol/proto/hawser/v1/payload.proto`.
2. Its description: `crates/protocol/src/traits.rs`. A vote, a confirmation or a pin is another `Response`.
3. How it reads: `crates/chat/src/conversation/kinds.rs`, or a file of its own that this calls.
4. The command line's renderers: `crates/cli/src/member/json.rs` and `text.rs`.
5. To show it elsewhere: `crates/web/src/rows.rs` with the app's component, and the bindings' `Message` in `crates/ffi`.

The core and the native store need nothing. Two things are not yet that cheap:

- **A kind that adds to what a message holds,** such as a tally, also needs a field in `conversation/message_view.rs`, cleared in its `abridge`, and a section in `history/stored.rs`,
  since the browser stores messages as they read. The first such kind should make that one general section. It was not built with nothing to put in it.
- **Where only admins post, nobody else can respond.** The relay's gate decides that, and cannot see kinds. It needs a `Purpose` of its own.

## The flag

An unknown kind with `ignorable` is delivered by the core in its sender's order, and `TimelineWriter` makes no entry of it. That silences every front end at once.
The flag means nothing on a known kind, another version or malformed bytes. It gives a sender no new power, as a blank was always silent.

*Only the last was built.*

| Option | What it leaves |
|---|---|
| A new first byte of the plaintext | Released devices already pass over those. But programs send and receive only payloads, so every kind would have two encodings. |
| Keep the entry, and hide it | Each reader of entries must remember to. Its target is unknown, so its bytes would outlast a deleted or disappearing message. |
| Make no entry | A device that upgrades lacks what it passed over, so its tally of an earlier poll may be short. Releases without the flag still show such a kind as unreadable. |
