# A file is sealed parts, and each part is a segment that never enters a log

**Problem.** Files of 25 MiB must be as safe as messages. A log sends every byte to every node, and holds up its shard meanwhile.

| Option | Why not |
|---|---|
| Slices as ordinary records | 40 copies cross the network, and 25 MiB is six times what a shard may have uncommitted. |
| A store of their own | It would need its own audit, repair, recoding, expiry and verdict, and its own proof of each. |
| Segments in the shard's own catalogue | One that is numbered but never stored would stop the log from being trimmed, and files must expire later than messages. |
| **Segments in a second catalogue of each shard, its *annex*** | Chosen. |

Only the last was built. The archive already knew how to hand out a segment that only the leader has, as that is recoding. So a
blob costs two small entries: one gives it a number, and one is its manifest. All else sees twice as many shards.

**The relay stores parts, not files.** With one blob a file, a leader's death would lose up to 25 MiB of progress, a slow phone would
hold that much of its memory for minutes, and reading the first byte would fetch all. Parts are 1 MiB, each with its hash in the
message: 832 bytes for the largest file. The leader checks the hash, or a member could later store other bytes under the name.

## As long as its message

A phone may store a file, go offline for a week, and then post. Tying the two in the replicated state would put a lookup in the
gate. Instead parts are kept a day longer than messages, a receipt says until when a message may follow, and the leader refuses the
post after that. The device then stores the file again. Both expire by the shard's one threshold, so a
[long stop](thirty-days-from-the-acknowledgement.md) extends both. The price is that a file whose message never comes is kept for 31 days too.

## Measured

`harbor-day.toml` at `--scale 8` gave the bystanders: nine relays, 70 to 150 ms apart, on one 32-core machine that was busy with
builds. `cargo run --release --example files -- OUT/relays PAIRS 5` ran beside it, for about 35 of its 60 seconds. Its devices had
no distance to their relays, and no link had a limit on bandwidth. Each row is one run.

| Pairs at once | Relays' data | Sending 25 MiB, median | Fetching | Bystanders' excess p99 | A sender's own p99, before and during | A reader's |
|---|---|---|---|---|---|---|
| 0 | one disk | | | 15.8 ms; 18.7 in another run | | |
| 1 | one disk | 2.6 s | 3.2 s | 17.3 ms | 83, 84 ms | 154, 156 ms |
| 6 | one disk | 3.6 s | 3.3 s | 16.9 ms | 93, 136 ms | 234, 243 ms |
| 6, before the fixes below | one disk | 3.6 s | 3.3 s | 20.1 ms | 97, 152 ms | 262, 240 ms |
| 6, likewise, three files each | one disk, and a build writing to it | 4 s | 3 s | **98 ms** | 129, 179 ms | 304 ms during |
| 0 and 6, likewise | memory | 3.5 s | 3.3 s | 15.0 and 15.0 ms | 91, 128 ms | 232, 240 ms |

We put the 98 ms down to the disk, which all nine logs shared, but did not prove it. Nothing puts a log's syncs ahead of a fragment's.
Sealing and saving a file holds its device up for about 140 ms, which "during" leaves out. A fetch waits for one wide-area read a
part, as nothing is read ahead. 786 MB of files took **3.02 bytes of disk a byte** on nine nodes, and the test on five holds it to 2.4–2.7.

## What the simulator found

Its users send and fetch files under all its faults, and every file is fetched at the end. With a planted receipt that comes before the
fragments are synced, 23 of 100 seeds failed. Unplanted, 6,000 passed, but another soak found a fetch crawling at 50 KB/s. There were two
causes. A cache smaller than a part made every slice fetch the whole part again; the last four parts now always stay. And the device
[took that delay for a queue](a-file-keeps-its-place.md#sharing-the-link). Each has a test, and 6,000 more seeds passed, with 37,847 fetches.
