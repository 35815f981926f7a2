# A node judges overload by how long its rounds take

The rule about long rounds has since given way to [a window](the-backlog-waits-on-the-phones.md). Bounded rounds remain.

## The problem

Gateways refused requests once 48 MiB of them were waiting, and the node's thread took all that was waiting in
one round. With nine relays on one core at three times their capacity, a round outlasted the election timeout.
Nodes gave each other up, sent their devices away, and then met them all dialling at once. A first run, with
4,000 phones, ended when those dials used up the load generator's descriptors.

## What was tried

All on `workloads/overload.toml`, on a machine with other work on it, so only large differences mean much.

| | Delivery p99 | Removal p99 | Backlog gone after | Slowest 2 s, deliveries a second |
|---|---|---|---|---|
| As it was | 32.7 s | 21.8 s | over 30 s | 0 |
| Requests get 20 ms a round, removals go first, and a wait of 300 ms shuts the door | 29.2 s | 16.1 s | over 30 s | 17,000 |
| **And so do two busy rounds of 80 ms in a row** (two runs) | 19.3 s, 16.7 s | 5.5 s, 5.8 s | 17 s, 16 s | 50,000, 29,000 |

We expected the second row to be enough. But passing a request to its leader is cheap, and the cost comes later,
when every node applies it. So the queue of requests stayed short while the node drowned. The length of a round
sees both.

A round counts only if it applied at least 64 records, so that an idle node on a busy machine refuses nobody.
That was added between the last two runs.

## What remains

The door is either open or shut, so throughput swings. A removal jumps the node's queue, but not the log, nor
the records ahead of it on the way to its committer.
