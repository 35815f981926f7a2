# A majority of the nodes attests each device list

**The problem.** Every prefix of a device list is a sound list, and a dead credential can continue it. So one captured relay with a revoked phone, a cancelled invitation or a revoked clerk's key
could have a reader added ([A25](../bugs/a25-a-captured-relay-can-revive-a-revoked-phone.md), K1, K2). We had argued that no device could tell. That holds only of a device that hears one node.

**The design.**

- A Lookup by handle has a nonce. The relay passes it to every node. Each waits until it has applied all that was committed before, and signs the nonce and the list's head with its directory key.
  The device takes the answer once a majority has signed it.
- Whoever puts an Add in a proposal or a commit first has that device shown as valid by such a list. One rule covers people, device ids, a person's own devices, others' Additions and seatings.
- A newcomer checks its adder likewise, whose Welcome says that it has passed the same check. Otherwise it checks every member before it first writes.
- A device knows how many nodes there are from its invitation, and then from [signed counts](the-nodes-count-themselves.md).
- A node compares each snapshot with the state that it replaces, and attests no list that has gone back. Otherwise a captured leader could rewind the honest nodes.

**Options.** These were weighed on paper, and not built.

| Option | Why not |
|---|---|
| Nodes sign a Merkle root of each shard every few seconds | It needs an authenticated index, and devices' clocks to be right. A nonce needs neither |
| Nodes sign "this device is valid", for many devices at once | Followers do not check the signatures in an entry, so a captured leader could log a forged link. With the list, the device checks them |
| Any two nodes | A cluster can shrink to one, so this needs the count too, and a removed node's key would be half of it |
| The authority lists the nodes' keys | Every replacement would need its key. With a count, only a change of size does |
| Every member checks every addition | 8,000 Lookups for each, and a hostile member can leak what it reads anyway |
| A newcomer trusts any valid signer of its tree | An honest member of the thief's group signs one whenever it rotates. To stop that, it could not commit the thief's removal either |

**What it costs.**

- A Lookup by handle takes a signature on every node, and about 175 bytes from each to the device: 7 kB on 40 nodes, of which it verifies 21. These figures are calculated. Nothing was timed at 40 nodes.
- An addition by device id, a seating and a newcomer's first message each wait for one more Lookup, and so for every shard to have a leader. A removal does not.
- A newcomer looks up every member if its adder has ended since, runs an earlier release, or made a Welcome that did not open. In a group of 8,000 people on 40 nodes, that was 63 MB, until [vouchers and batches](a-newcomer-takes-a-vouchers-word.md).

**What it leaves.** A relay can hold answers back: a nonce and a verdict each last five minutes, and a claimed key package an hour. A device that has heard no honest relay since the cluster grew wants
a majority of the old number. A removed node's directory key still counts.

**Tests.** `attestations::` in `hawser-device` and `hawser-sequencer`, and `authority::` on real relays.
