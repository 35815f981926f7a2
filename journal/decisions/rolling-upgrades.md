# Relays are upgraded one at a time

## The problem

Peers compared a list of all their formats, and linked only if the lists were equal ([stored formats](stored-formats.md)). That was safe, but any change of format stopped the whole cluster.
A relay also recorded its formats as it started, so a release that had run for a second could not be rolled back. Devices had to match the relay's version exactly.

## The design

The options were weighed on paper, and only the chosen ones were built.

| Where the cluster version lives | For | Against |
|---|---|---|
| An entry of the sequencer's in every shard, like retention | It is ordered with the entries that it governs | The peers' handshake, Raft's own items and cold starts are below the sequencer, and could not go by it |
| **A field of the list of nodes** | Commits, snapshots, gossip and cold starts already carry the list. An addition and a raise cannot race, as each takes one version of it | Other shards hear of it within a heartbeat, and not at a fixed entry |

So every format must name itself, and the version decides only what is written. The change added no kind of entry, request or datagram.

| Who raises it | For | Against |
|---|---|---|
| The leader, once all nodes support it, as in etcd | No step to forget | The last node's restart ends the chance to roll back, before that node has served anyone |
| **The operator, with `finish-upgrade`** | The whole cluster can run the new program for days, and still go back | It can be forgotten, so `status` reminds |

The leader does not keep the request. One that waited for a node could take effect days later, when the operator had meant to stay able to roll back.

**A member that is down blocks the raise.** We could have gone by what it last announced, but it may have been rolled back since. It would then be unable to return, and a cold start waits for every member.
The operator can remove it. One race is left: a node that is rolled back just as the entry commits. It exits, and a test covers that.

**An older program must stop before it opens the log,** as it would set aside a log that it could not parse. The old record was a file with a checksum, which needs a free block.
The new one is the name of an empty file, which the log's thread makes before its first write at the new version. A follower can store an entry in the new format a moment before it hears of that version.
If it dies and is rolled back just then, a peer's hello or the unknown entry stops it instead.

**Introductions ignore the versions.** Restored nodes with the old program must still take up the true cluster's list, or they could form a second cluster. They learn the version from it, and exit.

A node that is too *new* for the cluster has only the check that ranges overlap. Nothing can be too new for version 1, so the first release that drops a version must add that check.

## The proof

It needs a next release. A patch would rot unseen, and a second build would cost `make test` minutes. So `formats.rs` has a stand-in of a few lines, which supports version 2 and then inverts every bit
of its batches and snapshots. The `next-version` feature builds it, and in a debug build with planted bugs `HAWSER_PLANT=next_version` wakes it. It changes no datagram, archive format or device's frame.

`rolling_upgrade.py` has five relays on loopback, and 2,000 devices on both transports, with churn. It takes a step every 6 s. The figures are from a shared machine.
A stall is the longest wait for an acknowledgement during a step. Both checkers passed each of these runs, and every send was acknowledged.

| Case | Messages a second | `run_dir` | Sends | Stall at a restart, ms | At the raise | With no step |
|---|---|---|---|---|---|---|
| Three upgraded and rolled back, then all five upgraded | 500 | No | 60,282 | 152 to 714 | 190 | 169 to 204 |
| The same | 500 | Yes | 60,305 | 170 to 972 | 209 | 166 to 179 |
| The same, on a debug build | 100 | No | 11,930 | 66 to 748 | 190 | 143 to 145 |
| One down throughout | 500 | No | 38,693 | 243 to 1,031 | 228 | 199 to 228 |
| The same | 500 | Yes | 38,925 | 260 to 453 | 226 | 183 to 272 |
| The same, on a debug build | 100 | No | 7,893 | 189 to 764 | 133 | 150 to 168 |

So the raise costs nothing that shows. The longest delivery was under 0.9 s in five runs. In the third it was 8.2 s, with a p99 of 148 ms, and we did not find out why.

As a control, the stand-in was made to write its format without waiting for the version. A relay of this release then exited with "an entry is of an unknown kind", and the quick test failed.

## What failed

The first two runs broke P2 and P12, with a sixth of the sends unanswered at the end. They shared the machine with builds, at a load average of 150, and the load generator was 18 to 21 s late.
The same seeds with no restart and no upgrade failed in the same way there. With priority for the processors, the same seeds, steps and binaries passed.

We expected the earlier release to stop at an unreadable snapshot if its marker was deleted. It stops sooner, at the version in its own log. So the script looks at the snapshots' first bytes to see that the format has changed.

## Following the steps from 0.1.0

`upgrade_steps.py` follows the guide with that release's binaries: five relays with history and traffic, and a device with a queued removal and message. All 530 messages arrived once and in order,
and a replaced phone was seated from an old group's roll. In a separate trial, a device from 0.1.0 got a push after `enable-push`. The steps for systemd, the package and the browser were not followed here.
The script found one fault, [N551](../bugs/n551-status-hid-a-node-of-the-old-release.md), and reading the web app for the same kind found [N550](../bugs/n550-the-web-app-took-a-version-for-a-ban.md).
The guide also lacked the UDP port, and what to tell users whose old apps report their queued messages as doubtful.
