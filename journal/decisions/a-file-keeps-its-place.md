# A file keeps its place among its sender's messages

**Problem.** A message may name a file only once the file is safe, and 25 MiB takes minutes on a poor link. What
becomes of the words that are typed meanwhile?

| Option | For | Against |
|---|---|---|
| Let later messages overtake the file | Words never wait | "This one is the damaged crate" arrives before the photo. The sender's order is the main promise, and it would gain an exception. |
| Post at once, and upload afterwards | Order, and no wait | An acknowledged message could name a file that dies with the phone. |
| **The message is queued at once, and held until its file is stored** | Order and durability stay as promised, and the outbox gains one condition | Later messages to that group wait. |

We chose the last, by argument and not by measurement. Other groups do not wait. A file can be given up until its message is
posted, and a blank then [takes its number](numbers-never-move.md). An allowance that is used up is a final refusal rather
than a "not now", so that it cannot block a group for a day.

## Sharing the link

Slices share one WebSocket with everything else, so what is on its way is what a message waits behind. A fixed 512 KiB would
be four seconds at 1 Mbit/s, and a fixed 32 KiB is half a megabyte a second at a round trip of 60 ms. So each answer sets the
number: as many as the link was seen to carry in one and a half of its best round trips, and 50 ms more.

| Rule, on a modelled link | 30 Mbit/s filled | Slices in 10 s, with 300 ms of jitter | Once the round trip rises from 20 to 300 ms |
|---|---|---|---|
| One more for a prompt answer, one fewer for a late one | 57%: a whole flight is late together | | |
| What the latest answer shows would fit | over 90% | 65 | 133 |
| **The best answer of three seconds; a slice that goes alone resets the best round trip** | 98% | 830 | 494 |

At 1 Mbit/s a message then waits at most 333 ms. These are `flight.rs`'s tests; no real slow link was tried.

Files also have a meter of their own at the gateway. On the common one, the second large file would have had its sender's messages refused.

## What is saved

A queued file is sealed at once and saved with its message, in the device's ordinary batch. How far it has come is not saved, as
the relay can say. Fetching is not saved by the core. The native driver fetches a part at a time and keeps each beside
the message, because [another process may take the device](processes-pass-the-device.md) in the middle, and two that each began
again would never finish.
