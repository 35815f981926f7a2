# The state is paged and packed, and all that walks it is sliced or on a worker

## The problem

We pushed 31 days of the load model's mean churn through `Sequencer::apply`: 2 million devices, 60,000 groups, 5.9 million
memberships, and a fifth of them replaced each day. At `e5c4575`, on the thread that applies every log:

| | Day 0 | Day 30 |
|---|---|---|
| Memory | 3.6 GB | 16.4 GB |
| The hourly sweep | 4 ms | 1.9-2.5 s |
| Copying groups that a snapshot shared, at most | 2.6 s | 18.6 s |
| Installing a peer's snapshot | 0.6 s | 2-3 s |
| Restoring at a restart | 11 s | 47-53 s |

The causes were these:

- 35 million ended memberships, each in a `Vec` of its own inside its group, and again in an index of groups by device.
- That index and the index of people spanned all shards, so a restore rebuilt them in place.
- Each device kept its last 16 claims for ever, and the name of each claimer.
- A sweep was one entry that visited everything, and all shards swept in the same instant.

Reading found more of the same kind. A new leader walked every revoked device. A resigning leader freed a copy of every group, and the
tree cache freed up to half of itself at once. The archive copied its list of blobs for each snapshot, and indexed it during a restore.
A snapshot that came from a peer was received into a buffer that doubled.

## The map

A snapshot must share a map, and no insertion may rehash all of it. Nanoseconds for `get_mut` and a write through an `Arc`, over 42
maps, with a load average of 3:

| | 60,000 keys | 2 million | Cloning one map of the 2 million |
|---|---|---|---|
| `HashMap` | 14 | 104 | 4.7 ms |
| `imbl::OrdMap` | 164 | 696 | 40 ns |
| `imbl::HashMap` | 193 | 371 | 40 ns |
| `immutable-chunkmap` | 184 | 1,185 | 140 ns |
| Two levels, sorted pages of 64 | 107 | 519 | 33 µs |
| Two levels, `IndexMap` pages of 448 | 50 | 378 | 17 µs |

Every message looks up its group, so we took the last (`fabdb35`) and not a library. It is ordered as well, which cursors and the search by
handle need. It was still too slow: a whole message took about 1,100 ns on a quiet machine, against 925 before. The path is a chain of
cache misses, and an `IndexMap` adds one. A page is now a plain hash table beside a list of its keys, and the fields of a group that a message
reads are next to each other. That did not close the gap. Run side by side
three times at a load average of 38, a message took 910-1,095 ns at `e5c4575` and 1,070-1,280 ns now, by when a seat had also grown from 24 bytes to 40.
What is left is still cache misses, on the group and on its seat, so the next thing to try is to look up a whole batch's seats before applying any.

## Ended memberships

- **In the archive, as a stream for each device.** Not built. A removal is logged in its group's shard, so there would be a stream for each device in
  each shard, and the archive's index of those is no smaller than the data. Every Hello would also wait for disks.
- **A run for each day, dropped whole.** Not built. Expiry is free, but a Hello would search 30 runs in each of 42 shards.
- **One sorted set for each shard, packed into 2 KiB pages.** An entry takes 24.6 bytes, most of it the device's id. Snapshots store the pages as
  they are. Current memberships are in it too, so the index that spanned the shards is gone, and a shard can later have a thread of its own.

The price is that listing one device's memberships searches every shard. That first took 100 µs on day 0 (load average 49). Touching a page's
cache lines before scanning it made that 78, and a Bloom filter on each page 41. It is paid once for each Hello. A Follow or a Fetch searches one shard.

## Sweeps, snapshots and leaders

A sweep is a series of entries, with its cursor in the replicated state. The alternative, for each node to expire lazily by itself, needs no
entries, but the leader must know the oldest checkpoint in any case, and equal states would no longer have equal bytes. The leader proposes
a slice only when the last has been applied. Each shard's sweep has its own time in the hour.

All nodes capture a shard at the same seal, since that is when the archive can be captured. It costs a few thousand pointers. They then encode it in turn,
a second apart for each 128 MiB. At the peak a node saves a snapshot every few seconds, so some two of 40 nodes are always saving *something*. What is
avoided is a majority doing so for the same reason at the same moment.

A worker decodes a snapshot while the node holds that shard's later entries back, and a worker frees the old state. A node that has just started
leaves the network alone until its own snapshots are decoded, or it would read all its logs into memory meanwhile.

A new leader checks its groups for revoked members in slices, and takes messages in between. That is safe, since a revocation is
confirmed only when all its groups have halted.

## Results

`cargo bench -p hawser-sequencer --bench month`, with two seeds side by side on an otherwise idle VM of 32 cores:

| | Day 0, four runs | Day 31 | Day 31, slices of 512 |
|---|---|---|---|
| Memory, MB | 3,790-3,794 | 5,300 and 5,298 | 5,298 and 5,321 |
| Longest round, ms | 43-60 | 21 and 18 | 53 and 50 |
| Restore in a new process, s | 7.5-9.4 | 1.5 and 2.3 | 1.8 and 1.5 |
| Applying a message, ns | 958-1,040 | 1,373 and 1,446 | 1,214 and 1,340 |
| Listing a device's memberships, µs | 34-42 | 136 and 118 | 149 and 111 |

The last column missed the limit of 50 ms. Its longest round was a slice of each of the 42 shards at once, as happens when all fall due after a stop, so slices are now
a quarter of the size. Day 0's longest round copied 1,024 groups just after every shard had been captured. We suspect that it and day 0's slow restore paid for
the VM's first touch of its memory, but did not check.

The memory is taken as the day begins. Replacing all 42 shards in place and then copying every group peaked at 6.5 GB. An earlier run, in which the peer sent
another shard every tenth day, and claims were kept for six hours, ended at 1.48 times day 0. On a shared machine with load averages of 25 to 99,
three runs of earlier versions had longest rounds of 134, 65 and 39 ms, and restores of 7.5, 6.5 and 5.3 s.

On day 31 the messages are timed after the hour in which every shard was swept, and cost a third more than on day 0. We have not found out why.

## Wrong guesses

- We took the ended memberships for all of the growth. Claims would have been about 2 GB.
- With both mended, memory still grew 1.71 times. A group's table of seats doubled although the group did not grow, because removals leave
  tombstones. It is now shrunk after a commit.
- We blamed the allocator's delay in returning memory, and then huge pages. Turning off either changed nothing. At an eighth of the scale,
  counting allocations showed live data growing by 155 MB and the process by 249. Much of the rest is holes: the shards' devices are interleaved in memory, so
  replacing one shard frees too little of each of the allocator's pages for it to reuse them.
- We first had the peer replace all 42 shards on day 0, and then another one every tenth day. The benchmark now replaces the same shard each time, as
  our first reproduction did, and all of them only after day 31's memory is taken. That is worth about 0.04 of the ratio. It has since [gone back to another shard each time](../runs/the-eased-checks-were-looked-at-again.md).
- Pages of 4 KiB, to halve their index, saved 10 MB of live data at that scale and 3 MB of the process's, so they stayed at 2.

## What is still in proportion to something

- A snapshot copies one pointer, and one key, for every few hundred entries.
- One entry costs in proportion to its own size: a creation, or a commit that adds thousands, takes about 1.3 µs for each member.
- The archive expires segments in one step. That is an hour's worth, except after a stop, when it is the whole stop's.
- The quota and the tree cache are walked each second. They are bounded by recent senders and by the cache's size.
