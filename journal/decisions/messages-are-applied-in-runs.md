# Messages are applied in runs, with their cache misses overlapped

## The problem

Every node applies every shard. On 40 VMs at 145,000 records a second, a follower spent 8 µs on a record: 0.63 cores applying, 0.39 sealing and 0.16 logging. The goal is 2 µs, and
a million records a second on eight cores.

A profile showed no one fault. Each message was copied out of its entry, decoded in full, queued as two `Output`s and an `Update`, and counted by reference on the node's thread,
four gateways and a storing thread. Between its group's id and its sender's seat lay six cache misses, each waiting for the last.

## The limits

Measured by a bare program, on the shared 32-core machine from which every figure here comes:

| | Cost |
|---|---|
| A cache miss that waits for the last | 179 to 228 ns |
| One of many that are independent | 9 to 23 ns |
| Copying a record's 380 bytes | 26 ns |
| Touching 380 bytes of fresh memory | 46 ns, or 490 when the VM's host has to supply the page |

So a dozen misses cost 2.4 µs in a chain, and 0.2 side by side.

## The design

- The messages at the front of a batch are a *run*. They are parsed where they lie, and each step towards their seats is taken for 32 at a time. Anything else, and any message
  that the gate refuses, takes the general path, which defines the result. A fuzzer holds the two to the same state and history.
- A run's records are copied once, into a buffer that the archive's tail and all the gateways share. A gateway copies out those that it has followers for.
- Shards are sealed in turn, and a snapshot uses a seal that comes a little early.
- A snapshot is encoded in one pass, and a large one waits for three to four times its size in log.
- The allocator keeps freed memory 15 times as long as it would.
- A leader prefetches for the posts that other nodes have forwarded, in the same way.

## The result

**Neither goal has been shown.** The machine's load was 150 to 190 on 32 cores, so other programs emptied the caches between rounds. These are µs a record in `hawser-load follower`,
alternating, with 13 s of warm-up, 12 s measured and the log trimmed after 1 s. Consensus still ran on the node's thread, and followers did not yet remember their subscriptions' places.

| | All threads | Node | Storing | Gateways | Log | Thousands a second, of 150 offered |
|---|---|---|---|---|---|---|
| Before | 7.0, 7.9, 6.7 | 3.7, 3.9, 3.8 | 1.7, 2.1, 1.3 | 0.95, 0.91, 0.91 | 0.65, 0.88, 0.62 | 124, 106, 107 |
| After | 4.4, 3.9, 4.2 | 1.9, 1.8, 2.0 | 0.66, 0.56, 0.61 | 0.81, 0.83, 0.95 | 1.03, 0.64, 0.70 | 144, 148, 146 |

One later run, with the consensus thread and an untrimmed log on `tmpfs`, gave 5.9: 1.5 on the node, 1.2 on consensus, 1.7 on storing, 0.7 on gateways and 0.6 on the log.
Runs with an untrimmed log had the host supply fresh pages for their files, which was up to a third of an earlier profile.

A backlog was applied at 371,000 records a second before, and at 329,000 to 517,000 after, in single runs at loads from 26 to 144. In the last of them the node's thread was under
half busy. The consensus thread was the busiest, and was reading back from disk the entries for which the node had had no credit.

Ten seconds of `peak-slice.toml`, once each at a load of about 60, took 51.1 relay CPU-seconds against `a4df72f`'s 59.4. Excess p50 was 34 ms against 66, and p99 255 ms against 278,
with the phones 83 and 93 ms late to read. Every promise held. That build also had the consensus thread and forwarding.

## Each change by itself

The first two tables are from the month's benchmark, with a temporary switch that alternated the variants in one process. Each figure is a pass's median round.

| Applying a message in the sequencer, with 2 million devices | ns, in five passes |
|---|---|
| The general path | 1,394 to 1,783 |
| In runs, parsed in place | 768 to 1,020 |
| And whole lookups first | 469 to 568 |
| And the place where each search begins before that | 350 to 448 |

| Gating a post on its leader, 20 at a time, with a third of those devices | ns |
|---|---|
| Before | 2,681, 2,625, 2,623 |
| With one MAC for each millisecond | 2,956, 3,162, 2,606 |
| With prefetching | 1,528, 2,099, 1,557 |
| With both | 1,513, 1,579, 2,309 |

| Change | By itself |
|---|---|
| The allocator's delay | Zeroing pages fell from 15% of a follower's profile to 0.1%. Its memory peaked at 1,742 MB against 1,644. One run each |
| Snapshots in one pass | 2.04 s became 1.86 for 730 MB, once each, which may be noise |
| Snapshots less often | Computed, not run: the peak's state is 2,194 MB and takes 5.1 s to encode. Once for as much log, that is 0.9 µs a record, and now it is 0.3 |
| A follower remembers its subscription's place | The search was 43% of `Gateway::handle_update`, with 125 subscriptions a session. Its gain was not timed alone, and a device in three groups gains little |
| Staggered seals, and no second one | **No gain was shown:** 5.24 µs became 5.17, and the peak of memory 1,701 MB became 1,716, in one pair of 25 s runs. It stays because it should save a segment in each cycle, which was not counted |

## What it costs

- A large shard's log takes up to four times its snapshot on disk: about 9 GB in all at the peak, against 2. A restart replays that much more, and a new node is sent it.
- Memory that is freed goes back to the system about a minute later.
- Messages have two parsers and two paths, which must agree.

## What lost, and what we got wrong

- **Applying shards on several threads** (`695e1d7d`) forked over shards whenever a round had 128 KiB. In one pair of runs at a load of 95, the backlog rose from 477,000 a second to 574,000,
  but steady traffic cost those threads 3.5 µs a record against 2.5. The gate takes 0.4 µs, so one thread can pass over two million messages a second. We kept one thread.
  That pair is thin evidence: try it again if the node's thread is ever what limits catching up.
- **Sharing the socket's buffer with the tail** was not built. A frame also holds other shards' entries and datagrams, and a quiet shard's tail would keep them for an hour.
  For the same reason an outbox gets a copy, or one unread record would keep its whole batch.
- We expected a loop of whole lookups to overlap its misses. It overlapped about three, as a lookup has two dozen instructions that wait.
- We took the page faults for cured once seals were staggered, as one profile had 2%. The next two had 13 and 15%.
- We expected the MAC to matter to a leader. Its gain is within the noise. It stays because it was 1% of the node thread's profile.
- The benchmark had 6 shards, no alerts, no subscriptions and a 5 ms pulse, and counted the first touch of a gigabyte as steady work. Its groups still have one member, so its snapshots are small.
- **This cannot halve `peak-slice.toml`'s CPU.** After the runs were in, a profile of it had 64% on the gateways, 38 points of that in the kernel, 24% on the node and 9% on storing.
