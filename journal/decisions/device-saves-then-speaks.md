# A device saves before it speaks, and retries by forgetting

## The problem

A phone can die at any instant. If a ciphertext leaves before its ratchet is saved, the key is used
again. If a commit leaves before its secret is saved and then wins, its author is locked out. If a
message is shown before the cursor is saved, it is shown twice. Retries, failovers and re-encryption
multiply the places where each can happen.

## Options

Only the last was built; the others were dropped on paper.

1. **A storage trait, called where state changes.** Every call site must get the order right, the
   browser's storage is asynchronous, and 500 commits are 500 transactions.
2. **Save the whole group after each step.** One rule, but megabytes a commit at 8,000 members
   (3 MB for mls-rs, from the design studies).
3. **One gate.** Code marks a key as changed, and queues requests and events. The driver takes a
   batch when it likes, values are encoded only then, and what was queued is released when the batch
   is saved.

## The choice

The third, with a second rule beside it. Handlers only change state, and one function compares that
state with what the relay has been told and sends the difference. A timeout, a Retry, a reconnection
and a restart then all do the same thing: forget what was told. There is no retry path to get wrong.

Credit goes through the same gate, so a slow disk slows the relay and memory stays bounded.

## Measured

`cargo bench -p hawser-device --bench cost`: a group of 2,000, one record a frame, on a machine that
was heavily loaded by other work. The time to write is the driver's, and is not included.

| | Delivery | Commit | Bytes written |
|---|---|---|---|
| No store, sharing public work | 3.9 µs | 162 µs | 0 |
| No store, alone | 53 µs | 338 µs | 0 |
| With a store, alone | 54 µs | 349 µs | 180 and 3,043 |

A connected device with one seat and a shared tree takes 5.5 KB. Catching up on 500 commits and 500
messages, in frames of 100 records, takes at most 12 writes.

The tests kill a device before and after each of the 60-odd writes of a whole life. To see that they
can fail, six bugs were planted one at a time: not saving a commit's secret, an Update's secret, a new
ciphertext, the cursor or a key package, and not holding requests back. Each was caught. Two of them
(the ciphertext, and the requests) only by dying *before* a write, so both halves are needed.

## What I got wrong

- **A wish moves only by the commits that the device reads.** That is exact, until commits expire
  unread: a removal that somebody else had carried out would then have been asked for for ever, with
  messages waiting behind it. After a gap, wishes are now judged against the roster again.
- **An acknowledgement reset the repeat timer.** But a refusal of message 3 comes straight from the
  leader, and the acknowledgement of message 1 waits for the log, so progress erased a 60 ms repeat, or
  an overloaded relay's time to retry. The timer now remembers what set it.
- **A commit that the rules accept is not always one to make.** A member who may remove anyone would
  have removed whomever a Turn named, in its own name. It now checks the warrants first.

The first and last were found by reading, after the random crash test had passed: its relay neither
lies nor expires anything.

**Later: turned away is not refused.** The audit revoked a device with three messages in flight. `hawser send` said "refused", yet all three were in
the log. Only the log says what became of a request, and a revoked device can no longer read it. So that has its own exit code, 8, for an outcome that is unknown.

It also caught `send` stopping at the first refusal among several lines, and saying nothing of later ones that were then saved, as their sender
had been added again. It now reports each line.
