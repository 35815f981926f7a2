# Trees and large commits have a credit of their own

**Problem.** A tree of 7,700 members is 3.9 MB, and was one frame. On a link of 750 kbit/s, every other group's messages waited 42 s behind it, and a lost connection began it again. A storm of commits did the same on a smaller scale.
The load generator could not show that, as its links had no limit. Now it plays `[[link]]`.

## Options

Only the last was built.

| Design | Outcome |
|---|---|
| The device asks for slices, as it does of a file | Every member of a large group would pay a round trip and several requests for each large commit |
| A second connection, or a QUIC stream | Browsers have no streams, and the queue is in the network, which both would share |
| A smaller ordinary credit | A record is whole or not at all, and messages would wait for that credit too |
| **A second credit, for trees and commits of over 4 KiB** | What it covers goes whole, as before. Anything else waits in the gateway, and goes in chunks |

The first credit is 64 KiB. So on a good link, the first larger tree or commit on a connection takes a few more round trips: at most five in the window's test, at 50 Mbit/s.

**Resuming needs no state on a relay.** The download begins as usual, and the device answers with a hash of the prefix that it has. So a relay hashes only when someone resumes, and is never blamed for another relay's bytes.
Only the tree or the record is chunked, and the rest of its notice comes last. A commit that began in a Follow can therefore end in a Range. A Welcome is cut to its one joiner, so it is small and comes with the last chunk.

**A slow member's turn** usually lapses, and the removals that rode on it wait. A device with a round trip of over 120 ms now says so. Removals and folds go to others, until it has waited 20 s.

## Measured

A fifth of `weak-signal.toml`: 3,000 devices, 1,500 in the large group, 150 joins and 150 rotations, 40 s, outages every 45 s on both links, over WebSocket. Each is one run, at high priority on a shared machine, with phones at most 2 ms late to act.
The tree alone takes about 9 s on 3g and 16 s on edge. Cells are p99.

| | Whole frames | Chunks | And slow members passed over | And the round trip followed |
|---|---|---|---|---|
| 3g: other groups' excess | 3.82 s | 608 ms | 642 ms | **528 ms** |
| 3g: entry | 16.6 s | 28.0 s | 28.9 s | **11.2 s** |
| Edge: other groups' excess | 10.1 s | 3.48 s | 3.82 s | **2.44 s** |
| Edge: entry | 25.5 s | 61.9 s | 61.9 s | **23.4 s** |
| Good links: removals (13 of them) | 907 ms | 2.76 s | 1.02 s | 953 ms |
| Good links: the slowest rotation | 5.07 s | 6.32 s | 7.35 s | 1.91 s |
| Good links: excess in the large group | 49 ms | 1.31 s | 394 ms | 327 ms |
| Verdict | Held | Behind | Behind | Held |

The large group has only 40 messages, so its p99 is its one slowest. We did not trace why that was slower with chunks.

**At full size, without edge,** for 40 s with the storm at 30 s, over QUIC, in one such run. Phones were 13 ms late to act and 101 ms late to read, which counts in the waits.

| p99 | Goal | Measured |
|---|---|---|
| 3g: entry | 75 s | 46.2 s |
| 3g: other groups' excess | 1 s | 637 ms |
| Good links: excess in unnamed groups | 100 ms | 61 and 75 ms, by size |
| Good links: removals | 2 s | 1.79 s |

The file as it is ran only on a starved machine, whose phones were 4 s late. Every promise held. Entry took 96 s on 3g and 186 s on edge, so **edge's goal of 150 s is not shown.**

**The web app,** through a proxy of 750 kbit/s and 200 ms (`web/tests/slow-link.repro.ts`), joined a group of 8,000 in 60 s on a starved machine, although its relay was killed halfway. It downloaded 4.05 MB.
Another group's 51 messages were each shown within 332 ms of their sender's command ending. That was before the last column's change.

## What went wrong

- **We sized the window by the handshake's round trip.** Phones that connect in set-up measure none, so their window was what came in 200 ms, less than their real round trip. It shrank to nothing, which is the two middle columns.
  A real signal that fades after connecting would do the same.
- **We first blamed the gateway,** which did leave a session unscheduled if a cached page began a download. Fixing that changed none of those figures.
- **Measuring only when no credit was outstanding** did not help: chunks then came in clumps, and the window stuck at a fifth of the link. It now takes pings between downloads, and any two round trips in a row that the link spent mostly idle.

## What is left

- Chunks are kept in memory, so a process that ends begins again. So does a rejoin whose group has a new epoch, as its tree differs.
- A device's own commit is uploaded whole.
- A device with a store fetches a long backlog's commits [first](commits-are-fetched-first.md), and then gets them again with the backlog.
- An idle device learns of its new address only at its next ping. That probably accounts for the slowest deliveries on 3g, of 8 s.
