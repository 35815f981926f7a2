# Messages are packed, and history is not

**Problem.** At the peak [a relay's link binds](../runs/the-peak-after-the-redesigns.md). It carries the log both ways, at 415 bytes a message, and 75,000 deliveries a second of about 380. The mean text has 124.

## Every byte

For the mean message of `peak-slice.toml`, by arithmetic on the formats.

| | Post | Packed | Log | Packed | Delivery | Packed | Echo |
|---|---|---|---|---|---|---|---|
| Text, with its length and kind | 126 | 126 | 126 | 126 | 126 | 126 | |
| Signature, padding, AEAD tag | 98 | 98 | 98 | 98 | 98 | 98 | |
| Encrypted sender data | 28 | 28 | 28 | 28 | 28 | 28 | |
| Our random tag, and an echo's hash | 8 | 8 | 8 | 8 | 8 | 8 | 16 |
| Group | 32 | 16 | 32 | 16 | 32 | 1 | 1 |
| Sender, its mark and its account | 4 | 4 | 39 | 22 | 20 | 16 | |
| Epoch, sequence and record numbers | 16 | 2 | 19 | 3 | 19 | 3 | 3 |
| Times and their tag | | | 26 | About 3 | 14 | 11 | 11 |
| Lengths, keys and constants | 25 | 7 | 39 | 2 | 35 | 6 | 4 |
| **In all** | 337 | **289** | 415 | **306** | 380 | **297** | **35** |

The first three rows, 252 bytes, are MLS's own.

## The rule

What is stored as history, and what a device's code sees, is still the Record of release 0.1.0. Each hop packs it, and the other end unpacks it to the same bytes. So nothing is migrated, and
[replay](../bugs/n242-upgraded-relays-derived-other-history.md) is unchanged. Whatever would not come back exactly is sent as it was.

- **The log** is packed by the batch, with no state. Messages of one millisecond share a time and its tag. An alert's account only has to differ from the other members', so it keeps 64 bits, of which the device's id has 16.
- **A delivery** relies on the connection, and on no earlier delivery. The device chooses each group's alias, so nothing has to be negotiated, and a client that gives none needs none of this.
- **A sender never needed its ciphertext.** It cannot decrypt it, and only read the tag and hashed the rest. We first designed a fallback, in which a device that had since encrypted the message again would follow the group afresh.
  Sending the hash instead leaves no state at either end, and works from history and for a restored copy.
- **Plain words** lose their Payload's six to eight bytes inside the encryption. The workloads send raw bytes, so no figure here includes that.

## Measured

`peak-slice.toml --scale 20`, one run each, by the relays' counters. The plan is fixed, so these do not depend on the machine.

| Bytes | `a34cc86` | Packed |
|---|---|---|
| Log, for each message | 415 | 306 |
| Live writes, for each record. Half of those are the sender's own, and other notices are included | 386 | 169 |
| Writes of history, for each record. Nearly all are others', and 4% are groups' first records | 360 | 282 |

A follower copies each message once more. Alternating runs of `hawser-load follower --groups 10000 --rate 60000`, on a heavily shared machine, cannot tell that from noise:

| µs a record | `a34cc86` | Packed |
|---|---|---|
| In all | 5.42, 7.67, 6.42 | 6.67, 6.00, 5.29 |
| The node's thread | 1.62, 2.75, 2.29 | 2.58, 2.20, 1.98 |

Our first version refused every large packed Post, as the gateway counted the protobuf fields of a large request, and a packed one has none. Only the simulator's scenes of full disks sent one.

## What we left

None of these was built then. Later, [history was packed, and short names in the log were tried](every-hop-is-packed.md).

| Idea | Saves | Why not |
|---|---|---|
| Padding to 16 bytes | 8 | SECURITY.md promises lengths to within 32 |
| A tag of 4 bytes | 4 | A restored device would sometimes take one message for another |
| Coding a delivery against its group's last: sender, time, number | About 10 | It would need that record first, which rules out datagrams |
| A short sender in deliveries | 12 | A gateway cannot tell whether a prefix is unique in a group, and a member can grind a key to match one |
| A seat's index in the log, and a number for each group | About 26 | Unpacking would depend on replicated state, which would need new indexes and a migration |
| Leaving the numbers out of the log | 3 to 5 | They are how a replica notices that it has diverged |
| Packed segments | A fifth of the disk | A second format of history, for no gain on the link |
| A general compressor | Under 100 | Two thirds of the bytes are random, and the rest is what packing removes for less work |
