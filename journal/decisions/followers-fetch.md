# A leader sends only the head of its log, and a follower fetches the rest

## The problem

[On forty VMs](../runs/the-peak-after-the-redesigns.md) a slow forwarder delayed its whole region, and a follower that fell behind was fed by its leader over one connection, and never caught up.
A region that came back took what it had missed thirteen times, which on thin links stopped everybody's writes ([N131](../bugs/n131-catching-up-stopped-the-others-writes.md)).

The simulator could show none of that, as its interface was one queue with no TCP behind it. So it got links that queue fairly and hold their senders back. With five thin links among forty, it then stalled
up to 20 nodes, of which most were healthy. Reading the code with that in hand gave three causes.

- **A leader could not see that a forwarder was slow.** It went by its own heartbeats, which are a light flow. A full link delays only the heavy ones, to the forwarder's neighbours.
- **A standby had forgotten what it was asked for.** A follower cached 256 KiB of a shard, which at the peak is 180 ms. After that the whole region asked the leader.
- **Nothing bounded what a leader did for one follower.**

## The choice

- **A follower that lacks what was logged a second ago is sent nothing.** Its leader tells it where the log ends, at each heartbeat. One that is three seconds behind on any shard is sent nothing on all of them, until none is a second behind.
- **It fetches whatever nobody is going to send,** entries and snapshots alike. It tells its peers how far it has got, they answer likewise, and it asks a neighbour that is ahead.
- **If no neighbour is, one node imports for the region.** Each shard prefers another node.
- **Each peer has one request at a time, sized to take a heartbeat.** That is the only pacing. It fills the narrowest link, and keeps at most 100 ms of queue on it.
- **Node heartbeats say how long the sender's link delays its neighbours.** Leaders pass over the worst forwarders, but only a quarter of a region, so that nobody gets over 1.3 times its share. A stall is forgotten in a few seconds, and leaders miss some turns.
  Standbys get no copies.
- **A node hands over its shards if its delay is four times the median, and 100 ms more,** for two seconds. The median is its neighbours' or the other leaders', whichever is higher. The shards go to nodes that lead none,
  and return after 8 s, then 32, then 128.
- **Raft never reads the disk.** Entries that have left memory are read on threads of their own, for a peer or for the application.
- **A shard goes home in one move,** and not within 4 s of an election.

## Measured in the simulator

`cargo run --release -p hawser-cluster --example feeding -- SCENE SHARDS` runs forty nodes in virtual time, with 1.4 MB/s on each shard. A link carries three times the log, in and out together, unless the scene says otherwise.
Processor time and packet loss are not modelled. *Before* is `306f2adb`, and each cell is one seed. Waits are from proposing to applying, and p99 is 186 ms with no fault.

| Scene | | Before | After |
|---|---|---|---|
| `thin`, 42 shards: five links carry 0.8 to 1.7 times the log | The other nodes' p99 | 0.8 to 2 s | 186 to 265 ms |
| | Fewest serving | 26 | 38 |
| | Median wait behind a link of 1.1, after 10 s | 8.7 s | 0.2 s |
| | Crossings | 3.5 to 3.8 | 2.1 |
| `uneven`, 42: all carry 1.7 to 2.8 | Median, p99 and longest | 162 ms, 962 ms, 10 s | 178, 312, 499 ms |
| `starved`, 15: five nodes run a third of the time | The others' p99; crossings | 218 ms; 2.6 | 218 ms; 2.1 |
| `region`: 13 nodes return after 20 s. Before has 15 shards, and after 42 | The others' p99 | 480 to 630 ms | 158 ms |
| | Crossings of what was missed | About 13 | About 1.3 |
| | All vote; all serve | Neither within 55 s | 27 s; 31 s |

The returning nodes took in 1.9 times the log. Each must send as much as it receives, so that is all that their links carry.

We did not switch the parts off one by one. `starved` has no fetching, so it shows that the standbys' copies bought nothing there. `region` is fetching alone.

## Measured on real relays

These are one run each on a shared machine, against `a34cc866`.

| | Before | After |
|---|---|---|
| `region-returns.toml` behind `scripts/vm-links`: the worst interval's median and p99 wait while the region catches up | 4.9 s, 13.8 s | 186 ms, 348 ms |
| The region is ready after | 7.4 s | 10.9 s |
| `replication.toml`, cut to 20 s: crossings | 4.2 | 3.3 |
| Its excess p99, relay CPU-seconds and frames | 60 ms, 233, 2.52 million | 57 ms, 232, 2.57 million |
| Its largest relay | 339 MB | 376 MB |

On forty VMs at the peak, restarted relays fetched at up to 150 MB/s. But the slower ones then applied only 50,000 to 250,000 records a second, with their one reading thread saturated.
To read an entry, the log's engine reads and checks the whole write that it was in, with every other shard's entries. There are now four such threads, and each read is of 2 MiB, up from 512 KiB. That gain was not measured.

## What it costs

- A node that is fetching applies entries about 0.4 s late, even when it has nearly caught up.
- A follower caches 2 MiB of each shard, which is 75 MB more with 42 shards.
- With `uneven` links the median is 16 ms longer, probably as fewer forwarders are passed over.
- A leader whose own way out is full fetches other shards slowly, since its requests wait there.
- A follower takes entries even where a snapshot would be much smaller, as it builds its share of history from them.

## Wrong guesses

- **That whichever node is furthest ahead should import** (`06d1a189`). The first to start then imported every shard, and the other twelve fell from 21 s behind to 40.
- **That the leader can tell who is behind.** Acknowledgements are also late when a follower's way out is full, and that is when fetching works worst. The follower now says so itself.
- **That shards could recover one by one.** Those that were being sent again filled the link, and starved the one that was still being fetched.
- **That only committed entries count as lag.** A follower that the majority needs never lacks one, so its link filled until its leaders stepped down.
- **That an answer could end where the disk's entries did.** The asker then stayed exactly one cache behind, for good.
- **That a silent node should never forward.** When all are silent it is the leader's own link that has stalled, and it then sent a copy to each.
- **That shards without a vote should fetch first.** With eight times the turns, 11 nodes voted after 23 s and not 7, and the last no sooner. We left it out.

## Where a commit's time goes

At 50,000 sends a second on the VMs, a majority took 116 ms for a distance of about 73. Forty real relays on one machine take 72.5 ms, at a light load, so none of the rest is a timer of ours.
A commit passes through a VM's link six times, of which forwarding adds two, and those links were 70 to 90% busy. We infer that the time goes there and to threads that wait for their hosts. We did not trace it, and cut none.

The way to the leader took 23 ms on the VMs, by their unequal clocks, and 13 to 15 ms on one machine. About 5 of those are the gathering of datagrams, which we kept.
At the peak a leader sent its peers 5,800 frames a second and a follower 2,200, which is 4 to 26% of their packets. Fetching changes neither.
