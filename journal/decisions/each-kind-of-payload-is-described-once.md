# Each kind of payload is described once, and an older device can pass one over

## The problem

A review counted 16 files that matched on payload kinds, and about 20 that a poll would touch. Amendments were merged in three places.
The native store took any amendment that it did not know for a deletion, so a vote would have compiled and gone unindexed.
And an unknown kind showed as an unreadable message, as every read confirmation would have on an older device.

## The design

`Payload::traits` is one exhaustive match. It gives a kind's target, which *aspect* of that it replaces (the words, one person's response, or the whole),
whom it counts from, its limits and their wording, and whether it alerts. `Traits::counts` and `Aspect::supersedes` decide for both delayed messages and conversations.
`MessageView::apply` says how a payload reads, for conversations and for the browser's queue.

## What a new kind touches

[A vote with a tally](../tried/a-new-kind.patch) was [tried](../runs/a-newcomer-follows-the-guides.md#a-new-kind-of-payload), and touched these eleven files. The exhaustive matches on kinds are in 2, 3, `json.rs` and `text.rs`, so the compiler names those.

1. The schema: `crates/protocol/proto/hawser/v1/payload.proto`.
2. Its description: `crates/protocol/src/traits.rs`. A vote, a confirmation or a pin is another `Response`.
3. How it reads: one arm in `crates/chat/src/conversation/kinds.rs`, and a file of its own that this calls. It keeps its state in `MessageView::extras`, which the browser stores, and which a deletion erases.
4. The command line's renderers: `crates/cli/src/member/json.rs`, `text.rs` and `messages.rs`.
5. To show it elsewhere: `crates/chat/src/view.rs`, the generated `web/src/views.ts`, the app's `Rows.tsx`, and the bindings' `Message` in `crates/ffi/src/message.rs`.

The core, both stores and the shared actions need nothing. Each app that is to send it needs a command of its own, which calls `GroupAction::Send`. Two things are not yet that cheap:

- **Earlier history does not carry a new kind.** A parcel, for a new device or a backup, names a message's words, file, edit and reactions one by one, and has no place for `extras`. So a tally compiles, and is silently missing on a new phone.
  The first such kind must change `earlier/parcel.rs`, its format's number and `earlier/intake.rs`. It should carry each response as its payload's bytes, so that no later kind has to.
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
