# A device that cannot keep up falls behind, and is served from history

## The problem

61% of deliveries go to devices that were offline, and a phone may stop reading at any moment. The
gateway must never skip or repeat a record at the join between catching up and live push, never send
one past a removal, and hold bounded memory for each connection however far behind it is.

## Options

Only the third was built; the others were rejected on paper.

1. **A queue for each connection, and disconnect when it is full.** Slow phones reconnect in a loop,
   and each time pay for a handshake and lose what was queued.
2. **Catch up while buffering live records, then switch.** The buffer grows for as long as catching
   up takes, and the switch is a second path to get wrong.
3. **A cursor, and nothing else.** A record is queued only if it is the one that the cursor names. A
   subscription without credit, or with 1 MiB unsent, lets a live record pass and is then behind,
   exactly like a device that has just returned.

## What makes the third sound

- The node's updates reach a gateway in one ordered stream. The answer to "where does this cursor
  stand?" travels in it too, so it is true at its place among the published records. No lock and no
  version is needed.
- History is never served past the head that the gateway has been told of. A page can overtake a
  removal that is still in the stream.
- A cursor ahead of this node is judged only when the node reaches it, since seats may begin or end
  before then.
- A snapshot skips records, any of which may have ended a seat, so restoring one sheds every device.
- Those who wait for a page take some of it as it arrives. Otherwise a cache smaller than the crowd
  could evict every page before its readers' turn.

## Measured

- 100 devices that return together, 500 records behind, cause 10 reads: one for each page.
- An idle connection costs 11 KB of the relay's own memory, over 3,000 that had each just been sent
  50 KB (`cargo test -p hawser-cli --test relays idle -- --nocapture`). The kernel's sockets are extra.
  Records and trees are shared by reference and copied 16 KB at a time as a socket takes them, and
  the WebSocket framing keeps no buffer between messages.

## Wrong guesses

- The randomised test of all this gave its readers too little credit. In a typical seed 97% of records
  came from history, and in one none came live, so it hardly crossed the join that it was written
  for. It now goes on with readers that catch up, and fails any seed that does not cover both paths.
- Pages first pointed into the archive's buffers, to save a copy. A stalled phone owed 48 KB could
  then keep a whole 16 MB segment alive, so the bound on memory was only apparent. Pages are copied.
