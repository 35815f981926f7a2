# A large group's members are checked in pages that are named by range

**The problem.** On forty real relays at `f1688e7b`, in a group of 8,000:

- The day's first send took 5.6 s. [The daily check](senders-recheck-members-daily.md) waited for 16 Lookups in turn, and each one's 10 kB of ids went on to 39 peers.
- A newcomer whose Welcome had no valid, checked signer took 38 s and 63 MB, as it fetched every member's list with 40 signatures.
- A browser's first message in a group after a page load waited for [a commit](copies-change-keys-first.md).

**The design.**

- Up to 16 pages go together. One of over 256 ids goes as its group, its first id and its last, and each node fills in the ids from its own seats. The statement is unchanged, and the
  device checks it against its own ids, so this is only compression. If a quorum's signatures do not cover them, it sends that page in full, once.
- `prepare_to_send` starts the checks of members, and a copy's rotation, when the user begins to type. It permits nothing.

**Options.** Only the last was built.

| | Against it |
|---|---|
| Chain each shard's revocations, have the heads attested daily, and fetch what is new | It is weaker by itself: a thief's phone can add one that was revoked before the device's cursor. So a new device, and every new member, still needs the question by id. It also needs an order for stored revocations on which all nodes agree, and a rule for rewinds. In a mass off-boarding the heads move, so nodes sign different ones. |
| Check every group on connecting | Every reader would pay what only senders do |
| One Lookup for the whole group | One change of members would spoil it all, and a node's thread would be held for 8,000 probes |
| **Pages by range** | A sender still gets 40 signatures a page, and each node still probes every id |

**Measured,** once, with the command line in a group of 8,000 on nine real relays at Harborline's distances. The machine's load average was over 90, so the waits are too long, and do not compare with the quiet ones.

| | Wait | Up | Down |
|---|---|---|---|
| A plain send | 0.46 and 0.63 s | 5.8 kB | 3.4 kB |
| The day's first, three times | 1.14, 1.16 and 1.40 s. It was 5.2 s. | 8 kB. It was about 177. | 32 kB |

[Forty relays were run later](a-newcomer-takes-a-vouchers-word.md).

**At two million devices,** by arithmetic on the load model:

| Case | Cost |
|---|---|
| The peak | Still 310 signed Lookups a second, and 94,000 probes on each node. A page costs about 12 kB between nodes, in place of 400. |
| A group of 8,000 on forty relays | About 2 kB up and 110 kB down. The chain would have cost every device 22 kB a day. |
| Away for months, or new | The same, as nothing depends on when the device last asked |
| A mass off-boarding | Each page whose members change while it is under way goes again in full, which is the old cost. A member that is revoked and still seated costs one list. |
| A relay that withholds or lies | Messages wait, as before. It can force each page to go in full, which costs 160 kB. |
| What earlier releases stored | Nothing that is saved has changed, so a pass that one of them began goes on |

**Built and removed: a newcomer's check by the page.** Nodes signed which members were valid, and a hash of their handles. The first send after an unchecked Welcome then took 1.41 s and 33 kB on those nine relays, in place of 28 s.
We took that for all that a list shows. But followers apply a list's entries and install snapshots without checking signatures, so the newcomer's own check of the list is the only one that does not rest on the leader.
A captured leader with a revoked phone could log a link with a false signature, and every honest node would call that device valid. A review found this by reading. To be sound, each node would have to verify the lists that it speaks for.
It is in the commit "Attest validity only of the members of the asker's group". [Vouchers and batches](a-newcomer-takes-a-vouchers-word.md) took its place.

**Page loads.** `hawser size` now counts 5.4 KB of key history for each, at five a day, which takes Harborline's history from 110 TB to 152 and its disks from 10.5 TB to 14.6. That is by the load model, and is not measured.
[Keeping fewer trees](key-history-outlasts-messages.md) then made that 3 KB, 118 TB and 11.3 TB.

**The load generator.** Where phones come and go, they now look up names, and draw page loads and new days [for each message](../../testing/workload/src/habits.rs), at the rates of a steady state.
They do that work just after a message, as if for the next one, so its load is there and most of its wait is hidden, as it is by typing. With `stores` they also fetch a long backlog's commits first. They save only those pages, as encoding every phone's trees would swamp the generator, and wait for no disk.

**Tests.** `large_checks` in the device's tests.
