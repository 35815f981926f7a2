# A node that lacks fragments shares them out among all the others

**Problem.** Only a shard's leader rebuilt its fragments, and one node in three leads. An emptied node counts as down until it is rebuilt, and replacing a region is a rebuild too.

| Option | Why not |
|---|---|
| The leaders alone (`fc2001a`) | Below |
| Raise their rate (not built) | They are the nodes whose links and processors the log needs most |
| The emptied node rebuilds itself (not built) | It would read all history through one link, and 14 new nodes would read it 14 times |
| The leader hands out each segment (not built) | A queue, timeouts and a second round trip, for the same result |
| **The leader names the helpers, and each node asks them directly** | |

Each second's survey now carries the nodes that lately lacked nothing. A node hashes each segment that it lacks to one of them. All nodes hash alike and go oldest first, so one read serves all
who lack a segment. The hash changes every 30 s, so a helper that is stuck delays its segments and no more. A repair changes no replicated state, so nothing about it needed a leader.

Helpers must be up to date. One that had not heard of [new holders](codes-are-extended.md) could wrongly call a segment lost.

## Measured

Forty relays on one otherwise idle 32-core machine, with their data in memory, 13 GB of files, and the default 32 MiB/s. One disk is emptied while a device goes on sending. Three runs each, in turn.

`cargo test --profile bench -p hawser-cli --test relays rebuild -- --ignored --nocapture`

| | Leaders (`fc2001a`) | All (`bea6c5d`) |
|---|---|---|
| History read, MB/s | 259, 266, 322 | 1,314, 1,318, 1,319 |
| Written to the emptied disk, MB/s | 17 to 22 | 88 |
| From its start until it is ready | 51 to 68 s | 12.3 to 12.7 s |
| Parts rebuilt, for 13,200 | 13,625 to 13,647 | 13,613 to 13,749 |
| Longest send meanwhile | 8 to 11 ms | 11 to 14 ms |
| **2.5 TB at that rate** | **32 to 40 hours** | **7.9 hours** |

That is the configured rate of 39 helpers. The leaders had been slower than our arithmetic, which gave a day. We did not trace why; shards held unequal amounts, and the fullest ends last.

**Not measured:** real disks, separate machines, and segments of 16 MiB. In the test world, with round trips of 70 to 150 ms, one of those is rebuilt in about 0.8 s, and a helper does four at once.
That would be 80 MB/s, so the configured rate should still be the limit.

Recoding is still the leaders' work alone, since only a leader may propose a manifest.
