# Relays are upgraded one at a time

## The problem

Peers compared a list of nine formats, and linked only if the lists were equal ([stored formats](stored-formats.md)). A relay recorded its formats as it started, and a device had to match its relay exactly.
So any change of format stopped the cluster, could not be undone, and cut off every phone until it was updated.

## The design

The options were weighed on paper, and only the chosen ones were built. An earlier attempt (`0cac4d30`) is the base.

| How many numbers | For | Against |
|---|---|---|
| One for each format | Each rises only when it must | Every pair is a case to test |
| A range for the cluster and one for devices, as in that attempt | Either can rise alone | Relays forward devices' requests, so the two were tied anyway |
| **One, and a program supports its own and the one before** | One rule for peers, disks and devices. A range is a single number | A change of the log alone also moves the devices' window |

| Where the version in force lives | For | Against |
|---|---|---|
| An entry in every shard | It is ordered with the entries that it governs | Handshakes and cold starts are below the sequencer, and could not go by it |
| **The list of nodes** | Commits, snapshots, gossip and cold starts already carry it. An addition and a raise cannot race | Other shards hear within a heartbeat, so every format must name itself |

**The operator raises it.** If the leader did, as in etcd, the last restart would end the chance to roll back. The order is not kept, as one that waited for a node could take effect days later.
A member that is down blocks it, since it may have been rolled back. One race is left: a node that is rolled back as the entry commits exits, and needs the new program.

**A Challenge names the version in force,** and not the relay's newest. So a device may be updated first, sends nothing that a rolled-back relay cannot read, and needs no second field.

**An old program must stop before it opens the log,** as it would set aside one that it cannot parse. The marker is an empty file's name, which needs no free block.
A follower can log a later membership just before it hears of the version, so a membership of an unknown format now refuses the start, and no longer counts as damage.

**Wrong guess:** at first one peer's hello that named a later version made a node exit. One faulty member could then have stopped all the others. Now that refuses only the link, and a node exits on a majority's hellos, or on a list that it believes.

**Introductions ignore versions,** or restored nodes with the old program could form a second cluster.

## The proof

The earlier stand-in changed only batches and snapshots. [This one](../../crates/protocol/src/stand_in.rs) inverts every log entry, snapshot and datagram, on all three lanes, and devices' frames both ways. It also inverts and renames the archive's fragments.
It does not change the cluster's own items or memberships. It is behind `planted-bugs`, which does not compile for a release.

In the simulator, nine relays in three regions are upgraded, rolled back and upgraded again, with shard 0's leader killed. The longest of 568 sends takes 1.0 s, in steps of 50 ms.

`audit/promises/rolling_upgrade.py` does the same on real relays, with 2,000 devices and 500 messages a second.

| Run | Sends, all acknowledged | Both checkers | Stall with no step | Longest stall |
|---|---|---|---|---|
| Seed 763917944, on 32 shared cores at a load average of up to 109 | 105,979 | Pass | 1.1 to 1.5 s | **5.0 s, a miss.** 7 of 34 steps were over 3 s |
