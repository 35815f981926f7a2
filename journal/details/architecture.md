# Architecture: the mechanisms in more detail

These passages left [ARCHITECTURE.md](../../ARCHITECTURE.md) when it was shortened for 0.2.0. They are not kept up to date, and where the two differ the guide is right.

## The crates

**Cores do no I/O.** `Device`, `Sequencer`, `Cluster`, `Archive`, `Consensus`, `Node`, `History` and `Gateway` take the time
and their input through `handle_*`, and give their output through `poll_*`. Slow work leaves as a job
and comes back as a result. Each one's doc comment is its calling contract. Sockets, disks and threads
are at the edges, so the same code runs in production and in the simulator.

**Consensus never waits for the node.** The cluster, with its peers' sockets, Raft and heartbeats, has a thread of its own. The node gets its events in order, each batch with a view of the cluster, and sends it commands
([`consensus/`](../../crates/relay/src/consensus/mod.rs)). That view may be old, so a proposal names the leadership that gated it. If either thread is stuck, the relay gives up its shards and its devices.

**The relay cannot hold a group secret.** It uses only the MLS engine's `PublicGroup`.

## The device's layers

Only [nine files](../../testing/tidy/tests/tidy/types.rs) may implement `Group`, and no type in the client has over 20 fields.

## A message's way

```text
 sender          its node             the shard's leader         every node          each member
   | Post           |                        |                       |                    |
   |--------------->|----------------------->| gate, at the tip      |                    |
   |                |                        |-- append, sync ------>|                    |
   |                |                        |<-- a majority --------|                    |
   |                |                        |-- committed --------->| apply              |
   |<-- Record: this is the acknowledgement -------------------------|-- Record --------->| decrypt
```

1. [`device/src/group/send/outbox.rs`](../../crates/device/src/group/send/outbox.rs) numbers and encrypts it. Nothing
   leaves until the ratchet is saved.
2. [`relay/src/gateway/requests.rs`](../../crates/relay/src/gateway/requests.rs) lets it in, and
   [`node/routing.rs`](../../crates/relay/src/node/routing.rs) takes it to the leader of its group's shard, which is in the
   group's home region.
3. [`sequencer/src/sequencer/posts.rs`](../../crates/sequencer/src/sequencer/posts.rs) runs it through the
   gate in [`state/group.rs`](../../crates/sequencer/src/state/group.rs): a member's, next in order, and
   with no removal since its epoch. Only then does it reach a disk, and only [once a majority has confirmed the leader and the entry](../../crates/cluster/src/replica/reservations.rs),
   which rules out a successor's removal. It [crosses the wide area meanwhile](../../docs/consensus.md#in-one-round-trip), so this adds no round trip.
4. It waits for the [pulse](../../crates/relay/src/node/batch_timer.rs), on which all leaders append together: every 5 to 40 ms, by
   the cluster's size and load. The batch is [packed](../../crates/sequencer/src/packed_batch.rs), and `cluster` commits it once a majority of all nodes has synced it: a second wide-area round trip.
5. [`sequencer/src/state/messages.rs`](../../crates/sequencer/src/state/messages.rs) checks it again on every node, together with the rest of its batch.
   The archive and the gateways then share one buffer of those records.
6. [`relay/src/gateway/feed.rs`](../../crates/relay/src/gateway/feed.rs) pushes it to the cursors that have
   reached it. A cursor that is behind gets the same bytes later, from history. Each connection is sent it [packed](../../crates/protocol/src/packed.rs), and its sender without the ciphertext.
7. [`device/src/group/dispatch/records.rs`](../../crates/device/src/group/dispatch/records.rs) has it [decrypted](../../crates/device/src/group/membership/reading.rs) and [delivered](../../crates/device/src/group/delivery.rs). The plaintext,
   ratchet and cursor are saved together.

## The last hop

A native device [races QUIC against WebSocket](../../crates/client/src/native/links/transport.rs). A gateway's thread serves [both alike](../../crates/relay/src/runtime/devices/connection.rs), and the frames are the same.
Over QUIC a busy device [acknowledges once a second](../../crates/net/src/quic/acks.rs), so a delivery costs little more than one packet. If a relay dies, [a second process](../../crates/net/src/quic/resets.rs) resets those connections.

## The log's bytes

A leader sends its appends straight to every node. A large entry's data, or any if its link is full, goes apart, to [one node of each region](../../crates/cluster/src/replica/dissemination.rs), which passes it on.
The region's prompt nodes [take turns](../../crates/cluster/src/forwarders.rs), so each sends about as much as it receives. A node that misses the data
[asks a standby, and then the leader](../../crates/cluster/src/replica/overdue.rs).

A leader sends only the last second of its log. A follower that is further behind [fetches from its neighbours](../../crates/cluster/src/replica/catch_up.rs), at
[its own pace](../../crates/cluster/src/fetch_windows.rs), and one node of a region fetches what none of them has. Snapshots travel the same way.
A node that is [much slower than the rest](../../crates/cluster/src/slowness.rs) hands over the shards that it leads.
[`docs/consensus.md`](../../docs/consensus.md) says why these and every other departure from Raft is safe.

## A backlog's way

1. A gateway asks its node for a page ([`gateway/pages.rs`](../../crates/relay/src/gateway/pages.rs)). The node answers if none of it is sealed yet ([`node/reads.rs`](../../crates/relay/src/node/reads.rs)).
2. Otherwise the [history thread](../../crates/relay/src/history.rs) does. It finds the runs in a copy of the index, and [reads ahead](../../crates/archive/src/read/ahead.rs) by the device's credit.
3. Each run comes from its segment's [keeper](../../crates/archive/src/read/keeper.rs) in the same region, or else from fragments. It travels on a [connection](../../crates/cluster/src/driver/direct.rs)
   between the two nodes' history threads, so neither the logs nor the votes wait for it.

## A change of keys

In a quiet group a small commit [goes at once](../../crates/device/src/group/changes/lull.rs). Otherwise a device asks, and the leader tells it when to commit
([`scheduler/turns.rs`](../../crates/sequencer/src/scheduler/turns.rs)). Removals ride on the next turn, whoever holds
it, and so does an addition whose asker has gone quiet ([`scheduler/additions.rs`](../../crates/sequencer/src/scheduler/additions.rs)). A crowd's rotations are folded into a few commits, a subtree at a time. A holder that wastes its turn
sits out for a while ([`scheduler/backoff.rs`](../../crates/sequencer/src/scheduler/backoff.rs)). When removals or folding have
left the tree full of blanks, the leader invites the members whose paths mend it most
([`scheduler/repair.rs`](../../crates/sequencer/src/scheduler/repair.rs)).

No member can stop this, though several together can still delay it (open bugs [H18](../bugs/h18-members-can-delay-slow-readers-and-senders.md) and [N78](../bugs/n78-colluders-delay-a-change-by-a-second-each.md)). Whatever one member hands to another is validated and bounded first: removals in
[`scheduler/removals.rs`](../../crates/sequencer/src/scheduler/removals.rs), proposals in [`sequencer/proposals.rs`](../../crates/sequencer/src/sequencer/proposals.rs),
and commits in [`job/bounds.rs`](../../crates/sequencer/src/job/bounds.rs). Of an epoch's turns with removals, only one may carry anything else.
Token buckets ([`scheduler/pacing.rs`](../../crates/sequencer/src/scheduler/pacing.rs)) leave senders time between commits. Penalties and limits apply
to a person, since anyone can make more devices.

What a device asks for is an edit with a position in the log ([`device/src/group/changes/asked.rs`](../../crates/device/src/group/changes/asked.rs)). It is applied to the group as it is when
the commit is built, and is refused if it would undo a change after that position. A removal still wins over an addition that its targets could have arranged.
It goes to the relay ahead of any backlog ([`intents/early.rs`](../../crates/device/src/group/changes/intents/early.rs)).

The leader's part in all that is soft state. What prevents a fork is only this: a commit is a record in the same log as
the messages, the gate takes one for each epoch, and a device believes nothing but the log.

## Who a device is

A person is an account with a signed, hash-chained list of devices ([`account.rs`](../../crates/protocol/src/account.rs)). The list is replicated in
the shard that the handle hashes to, so one log decides whether a handle is free, an invitation unused and a signer still valid
([`state/directory.rs`](../../crates/sequencer/src/state/directory.rs)). A leaf carries only a certificate of constant size, which names the account.
The relay checks each use of a device's authority against the list. Devices check their own list, and those of the people that they add.

One relay could show a list in which a dead credential is alive. So every node signs the answer to a Lookup, and a device [takes it from a majority](../../crates/device/src/trust/attested.rs),
of a number that [the nodes sign](../../crates/relay/src/node/counting.rs) too. It adds only devices that such a list shows as valid, and a newcomer [checks its adder](../../crates/device/src/group/checks/provenance.rs) likewise.

When a device ends, every group that it is in halts until a member has removed it. If the relay does not do that, a member that
knows tells the others ([`group/checks/revoked.rs`](../../crates/device/src/group/checks/revoked.rs)). A device that has seen a list also refuses any
device that a revoked one or a used invitation has enrolled in a fork of it ([`lists.rs`](../../crates/device/src/trust/lists.rs)).

## Who belongs to a group

A group has a [roll](../../crates/protocol/src/roll.rs) of accounts: the owners of its leaves, and entries for what the leaves do not show. Everyone derives those entries from the commits, into
[a Merkle trie](../../crates/mls/src/app_data.rs) that travels with the tree. A place outlasts a revoked or expired device, and can be reserved for someone who has none. A Removal names accounts, so it ends the place whatever devices hold it by then.

1. A new phone publishes its key packages. Each leader [visits that account's places](../../crates/sequencer/src/sequencer/seatings.rs), which [an index](../../crates/sequencer/src/state/roll_index.rs) finds.
2. If the phone's invitation has a serial that the group has not spent, its package [rides on the next turn](../../crates/sequencer/src/scheduler/seatings.rs), whoever holds it.
3. Every member [checks that](../../crates/protocol/src/rules/places.rs) from the certificate and the roll alone. The relay can sign no invitation, and change no roll.
4. Until then [the gate](../../crates/sequencer/src/sequencer/seat_gate.rs) takes no message from a member who could seat it. That member [offers to](../../crates/device/src/group/membership/seating.rs), and waits only for
   [those who are due by then](../../crates/sequencer/src/scheduler/seat_offers.rs). An enrolment ends only once [every leader knows of it](../../crates/sequencer/src/sequencer/arrivals.rs), and a busy group [seats her before that](../../crates/sequencer/src/sequencer/grace.rs).

## A file's way

A file never enters a log. Its message does, and carries the file's key and the hash of each part.

1. [`protocol/src/attachment.rs`](../../crates/protocol/src/attachment.rs) seals it, in parts of 1 MiB. Its message takes its
   place in the outbox at once, and waits there.
2. [`device/src/files/uploads.rs`](../../crates/device/src/files/uploads.rs) sends each part in slices, so few at a time that messages to
   other groups get by.
3. The shard's leader checks its hash ([`node/files/uploads.rs`](../../crates/relay/src/node/files/uploads.rs)), and
   [`archive/src/leader/deposits.rs`](../../crates/archive/src/leader/deposits.rs) codes it over all nodes. Only then is the message posted.
4. A member asks any node for it ([`node/files/downloads.rs`](../../crates/relay/src/node/files/downloads.rs)), and
   [`device/src/device/downloads.rs`](../../crates/device/src/device/downloads.rs) gives up no byte that does not match the message.

## A push's way

1. A device [reports](../../crates/device/src/account/push.rs) its subscription, its cursors and whether it is awake to the leader of its own shard.
2. A sender marks a message as worth a push. Every node notes it as the group's [latest alert](../../crates/sequencer/src/state/push.rs).
3. That leader's [dispatcher](../../crates/sequencer/src/push.rs) checks the devices that are armed in the group, in slices. A message visits no other device, but for those that it mentions.
4. [A thread of its own](../../crates/relay/src/runtime/push.rs) encrypts the push and posts it. Only when the log says that it was sent is it no longer due, so a failover can repeat a push but not lose one.

## Coming back after a break

A device keeps every key that it can still read with. After expired records, a poisoned commit or a message from another copy of itself, it
may not send until it has new keys, but it reads on with the old ones ([`group/dispatch/backlog.rs`](../../crates/device/src/group/dispatch/backlog.rs), [`group/dispatch/seats.rs`](../../crates/device/src/group/dispatch/seats.rs)).

A device with a long backlog [fetches its commits first](../../crates/device/src/group/log/prefetch.rs), and [saves them in pages](../../crates/device/src/group/log/saved_commits.rs). The relays keep commits and Welcomes
for two years more than messages, and a device applies those of the records that have expired. So a long absence costs only the messages that have themselves expired.
The relay suspends a backlog of over 64 KiB, and the device [follows it again](../../crates/device/src/device/backlogs.rs) only when it has every group's commits.
A backlog's frames wait in [a queue](../../crates/device/src/device/frame_queue.rs), where a copy of the group's keys decrypts them, and other threads verify their signatures in batches. The device still judges each record, in order.
A native device finds stored messages by [a sealed index](../../crates/client/src/native/store/index.rs), so no everyday command reads a whole history.

One pure function, [`permit`](../../crates/device/src/group/send/permit.rs), decides whether a message may be encrypted, and its [`Wait`](../../crates/device/src/base/wait.rs) is what every app shows. A device sends only once it has read its backlog, as any message there may be the only evidence of a revocation. It skips the keys that release `414cbc76` [used ahead of one](../../crates/device/src/group/log/sent_ahead.rs).

A poisoned commit or Welcome delays messages. Its victim holds the ciphertexts, and once it has new keys it asks the group for the secrets of the epochs that it
missed. Every member keeps those in a form that only the other members of that time can open ([`group/recovery/epoch_recovery.rs`](../../crates/device/src/group/recovery/epoch_recovery.rs)).
A victim that has been removed asks through the relays, and the answer is [sealed to all the keys](../../crates/device/src/group/recovery/escrow/removed.rs) that it held before its gap.

A device judges every commit, so each tree that it holds follows from the last. When a commit has expired unread, or on being added
again, it has to take a tree from the relay, which could have forged it. So it remembers whom it knew, and signs nothing
over the new tree until one of them has, or its user confirms ([`group/checks/unverified_rejoin.rs`](../../crates/device/src/group/checks/unverified_rejoin.rs)).

A device's store may be a backup, whose original went on to use its keys. Unless it has proof that it is the latest
([`native/freshness.rs`](../../crates/client/src/native/freshness.rs)), the device changes its key in a group before it next
encrypts there.

## A weak signal

A tree or a large commit has a credit of its own, which the device [sizes to its link](../../crates/device/src/device/chunks/window.rs). What that does not cover waits [in the gateway](../../crates/relay/src/gateway/chunks.rs) and goes in chunks, so
other groups' messages pass it. After a lost connection the device [offers a hash](../../crates/device/src/device/chunks/reassembly.rs) of what it has, and any relay goes on from there.

## State that grows

One thread applies every log, so nothing that it does may take time in proportion to the state.

- Each shard owns its groups, memberships and directory, in [copy-on-write pages](../../crates/sequencer/src/paged_map.rs). A snapshot shares
  the pages, and a worker encodes it. Nodes [take turns](../../crates/relay/src/node/snapshots.rs) at that.
- A worker decodes a snapshot and frees the state that it replaces. The node only [swaps them](../../crates/relay/src/node/restores.rs).
- A removed device may read up to its removal for the whole retention period, so ended memberships outnumber current ones six to one.
  They are [packed](../../crates/sequencer/src/state/memberships.rs) into about 25 bytes each.
- The hourly [sweep](../../crates/sequencer/src/state/sweep.rs) is a series of log entries that each do a bounded slice, and each shard has its
  own minute for it. A new leader [reviews its groups](../../crates/sequencer/src/sequencer/review.rs) in slices too.

`cargo bench -p hawser-sequencer --bench month` measures this on [a month of the full population](../../docs/performance.md#a-month-of-churn).

## Under stress

Nothing that a node does when it is late may add to the load.

A shard's leader keeps only as many messages uncommitted as its log can commit within 250 ms more than it must take ([`node/admission.rs`](../../crates/relay/src/node/admission.rs)).
The rest wait their turn there, by person, and are not refused. A sender that has waited for long is told to pause until its messages are logged, so a backlog waits on
the phones that made it, and meanwhile sealing runs at a lower priority. A node that is cut off names another for each of its devices at once. One that only lags goes on serving
for as long as moving them would take ([`node/service.rs`](../../crates/relay/src/node/service.rs)).

People take turns at a node's thread by the time that their requests really take, whichever node those came through
([`round/fair_queue.rs`](../../crates/relay/src/round/fair_queue.rs)), in a [round](../../crates/relay/src/round/mod.rs) that the simulator runs too. Each also has a share of the memory in which requests wait
([`shares.rs`](../../crates/relay/src/queue_quota.rs)), and of that in which answers do ([`gateway/session_memory.rs`](../../crates/relay/src/gateway/session_memory.rs)).
So one person's flood delays that person, and only they are refused.

The relays refuse the additions of anybody whom a person has blocked ([`sequencer/blocks.rs`](../../crates/sequencer/src/sequencer/blocks.rs)), and a device shows every seat that it is given.
Anyone else can add it to a group, so a stranger's groups get a fixed quota of that device until its user accepts them
([`device/src/consent/inbox.rs`](../../crates/device/src/consent/inbox.rs)), and a fixed share of what a relay offers it
([`sequencer/offers.rs`](../../crates/sequencer/src/sequencer/offers.rs)). Trouble in one group stays there. A device that cannot use what it is sent for a group stops following that group, backs off and says so
([`device/src/group/log/breaker.rs`](../../crates/device/src/group/log/breaker.rs)).

A node keeps its own network link from overflowing ([`flow.rs`](../../crates/relay/src/flow.rs)). Its heartbeats' queueing delay, on its way out and inside its region, sets a limit on
writes, which live records, large frames, history and handshakes share by weight. Records for a device gather while its write is held. A device that
waits adds almost no load: a connected one is told how long the wait may be, and one that is dialling is sent a byte that shows that the relay is running.

Nodes tell each other the delay that their devices get, and their room. One that is slow or full [refers a paced number of devices](../../crates/relay/src/balance.rs) to named nodes that are clearly better,
in another region if that is better after the distance. A device connects before it leaves, and nobody moves when all nodes are equally late.

## Full disks

Every node tells the others its free space, and the cluster takes what a majority has room for
([`node/space.rs`](../../crates/relay/src/node/space.rs)). Files stop first and then messages, which wait on devices, so that removals, repair
and the log have a [reserve](../../crates/archive/src/disk/space.rs). If something else takes that too, the node's log
[waits for room](../../crates/cluster/src/driver/space.rs), and its replicas behave as if cut off. It does not exit, as it would lose its votes.

Retention is one value in every shard's log ([`sequencer/retention.rs`](../../crates/sequencer/src/sequencer/retention.rs)). The authority signs it,
because a device judges by it whether a relay is lying about expiry.

## Restarts

A disk put back from a backup looks like a good one, and one such voter can fork a shard. So a replica's
id lives only in memory. A restarted node catches up under a new id, and takes no devices and casts no
vote until it has. Its history and files are rebuilt behind it: it has its [arrival](../../crates/archive/src/replica/arrival.rs) logged, and
is *ready* once its own disk has [its share](../../crates/archive/src/replica/share.rs) of all that was stored before that entry.

The restart of a process alone is the exception. Before a node acts on a write, it notes that write's random stamp in a file on a `tmpfs`, which no backup of a disk holds
([`restart_marker.rs`](../../crates/cluster/src/restart_marker.rs)). If the log still ends there, it has lost nothing, and the next process keeps the ids and their votes.

If too few old ids are left, as after a power cut to every node, the cluster waits for all nodes that are not declared
dead, and resumes from the best log. The list of nodes may be a backup too, so a node first listens for
[a newer one](../../crates/cluster/src/cluster/introductions.rs), which the others offer to any peer that they cannot link with. In case nobody reaches it, a list starts unaided only for [a day](../../crates/cluster/src/expiry.rs), and after that at the operator's word.
The cluster waits that day before it outgrows the list's [cap](../../crates/cluster/src/cap.rs), or is mostly new, so any image that could fork it has expired. Each cold start [marks the log](../../crates/cluster/src/branch.rs), so a disk from a period that a restore has lost is set aside.

If *every* disk is a backup, only devices know. Each leader's first entry marks the interval since its predecessor's last, and each
record carries a MAC of its time. A device that shows a record dated inside such an interval has proved a rollback, which is logged
and reported to the operator ([`continuity.rs`](../../crates/sequencer/src/continuity.rs)). Then, and after any cold start, leaders refuse the earlier invitations and links
that no device list shows, as the lost entries may have revoked their devices. The other earlier ones [wait for the operator](../../crates/cluster/src/cluster/resuming.rs).

## Time

A log's time never goes back, and history expires by it, so one clock that leapt ahead would lose messages for good. A node
believes a time only if a majority of all clocks showed it at one moment ([`cluster/src/clock.rs`](../../crates/cluster/src/clock.rs)).
That agreed time is always a value that some node voted for: a node's monotonic clock adds nothing to it, and
without a majority it stands still. Entries are dated by it, and history, files, key packages and certificates expire by it, in
gateways too. A majority can be wrong as well, so a node [follows no leap](../../crates/relay/src/trusted_time.rs) of over two hours without the operator's word, and its time runs on from where it was.
To a node, a forward leap of its monotonic clock is only a pause. If that clock goes back by more than a second, the
relay exits, since none of its timers would fire.

## Changing the nodes

An operator's order is a compare-and-set on the version of the list that its command read ([`cluster/src/request.rs`](../../crates/cluster/src/request.rs)), so a late one undoes nothing.

A node that is added or removed is first only *joining* or *leaving*. The archive makes history safe under the new
list, and only then do the votes change ([`relay/src/node/members.rs`](../../crates/relay/src/node/members.rs)). A shard's voters are
always the nodes of one list: the old ones keep their votes until a majority of the new list keeps up, and then all move in one joint change. A node
that is going serves its devices until they have connected elsewhere. A drained or leaving node still accepts a device, and tells it of the active
ones, so any majority of the voters can take writes.

A joining node gets [one more row](../../crates/archive/src/model/layout.rs) of each existing code, which all the others
[rebuild](../../crates/archive/src/leader/repair.rs) between them. [One rule](../../crates/archive/src/planning/redundancy.rs) sets how many rows a segment needs: few enough
for the nodes that hold it to lose a minority of the whole list. A node that is down counts as lost only once it is declared dead or its removal is complete.
Until then history takes more room, and if the disks fill, messages wait.
[`docs/operations.md`](../../docs/operations.md) is the operator's side of this.
