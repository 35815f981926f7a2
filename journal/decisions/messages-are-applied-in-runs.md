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
