# Operating: the rarer cases, and the measurements

These passages left [docs/operations.md](../../docs/operations.md) when it was shortened for 0.2.0. They are not kept up to date, and where the two differ the guide is right.

A cluster is some relays, each one process with one folder. Every node votes on everything and holds a
share of all history, so **any minority of them can be lost**: 1 of 3, 4 of 9, 19 of 40. To outlast a
region, use at least three and keep each under half of the nodes. The [known issues](../../README.md#known-issues) have the exceptions, which are R21, N380, N436 and N470.

## From nothing to a cluster

The regions and the number of shards are fixed for good. A shard has one leader, so give a region as many
shards as it may ever have nodes. One node in three leads them, which saves frames. If the leaders lack processor,
set `cluster.nodes_per_leader = 1` on every node.

Devices [move by themselves](../decisions/relays-compare-delays.md) from a node that is slow, nearly full or much fuller than its neighbours, to another region if theirs has no better one.
One that is far later than the rest also turns newcomers away, and is given no shards. A node that is new, has restarted or has recovered fills in about ten seconds, or more slowly under heavy load.
`hawser_delivery_lag_milliseconds` and `hawser_referrals_total` show it, and `cluster.balance = false` keeps a node out of it.

| In `harborline/` | Who needs it | If it is stolen |
|---|---|---|
| `authority/` | `invite`, and `admin certify`, `renew`, `revoke-operators`, `enable-push`, `revoke`, `cancel`, `offboard` and changing `retention`. **Back it up.** | The thief can invite devices and pose as relays. |
| `operator/` | `invite`, and all of `admin` but `certify`, `renew` and `enable-push` | The thief can remove nodes and list devices, but cannot read messages. |
| `nodes/NAME/` | That node alone | The thief is that node: remove it. |
| `push.key` | `admin certify` and `enable-push`, which say so if a folder lacks the nodes' key. Every node has a copy. **Back it up.** | The thief can wake any device whose push endpoint they know. |
| `federation.toml` | Everyone | It is public. |

Open port 7400 to devices for both TCP and [UDP](../../docs/operations.md#quic), TCP port 7401 to the other nodes, and 7402 to operators and monitoring. [Run NTP](../../docs/operations.md#clocks). All nodes must be up the
first time. Then:

```text
$ hawser admin wait
Every node votes, and history outlasts any minority.
$ hawser admin status
harborline, as south-1 sees it

NODE     ID  REGION  STANDING  LEADS  LAG  DEVICES  CERTIFICATE  VERSION  STATE
east-1   0   east    active    4      0    0        1824 days    0.2.0    ready
west-1   1   west    active    4      0    0        1824 days    0.2.0    ready
south-1  2   south   active    4      0    0        1824 days    0.2.0    ready

Shards   12 of 12 have a leader, 12 in their home region.
Writes   go on if 1 more of the nodes are lost.
Disks    have room. The fullest, on south-1, takes 82.09 GB more before its reserve.
Messages are kept for 30 days.
History  stays readable if 2 more are lost, and outlasts any minority.
$ hawser invite ada
```

`status` says "outlasts" only on the word of nodes that spoke after you asked, so it takes a moment. Scripts should use
`wait`, which returns once every node has caught up and that is so. `status` exits with 9 if writes have stopped, with 1 if some history cannot be read, and with 5 if no node answers.

A cluster is founded only once. `init` gives each node a file, `may-found`, which counts in its folder or its `data_dir` if the relay can delete it,
and which it deletes once it is in a cluster. Delete it from your own copies of the folders too. Nodes that all lose their disks then wait for you.
To start again from nothing, make that file on each, or set `cluster.may_found = true`. A node reads its settings when it starts, so run `hawser relay --check` before any restart:
it is safe beside the running relay, fails on what would stop the next from starting, and warns if the cluster has no node to spare. It asks the running relay for that, which takes `listen.admin` on loopback or on every interface, or else `open_metrics`.
If the relay cannot be asked, its own ports are taken from `listening`, a file that it writes in `data_dir` as it starts.
Run the check as the relay's user, as it also looks at whether that user can write the log and the archive.
It warns of a `web.certificate` whose dates or host browsers would refuse, or that has under 10 days left, and of a `web.root` with no app in it.

This guide has been followed on five hosts in network namespaces, with a stand-in for systemd. There is also a
[Dockerfile](../../deploy/Dockerfile), and a [Compose file](../../deploy/compose.yml) for trying things out. Neither has been run,
nor has today's unit. `scripts/check-install` plays the demo from the package and the archive in a new Debian. The Compose file was checked against its schema, and the unit with `systemd-analyze verify`
and against the system calls that a relay was seen to make.

### Addresses and balancers

A node that is given a host name listens on `[::]`, which takes IPv6 and IPv4, or IPv4 alone on a machine without IPv6. `0.0.0.0` in `[listen]` takes only IPv4.
Nodes race a peer's addresses, and log `cannot connect to a peer` with each new reason. They ignore [proxy variables](../../docs/cli.md#networks-and-proxies), which `hawser admin` and `invite` follow.

A balancer must pass TLS through.

| Port | The TLS server name to route by |
|---|---|
| Devices | The host in the node's `address`, or in the fallback address. An IP address sends none |
| Peers | The node's name |
| Admin | None. Forward it as plain TCP, as the operator's certificate comes before the handshake |

### QUIC

The command line and the library prefer QUIC, which saves over a third of a busy relay's packets. A relay serves it on the UDP port with the number in `listen.devices`, with no setting.
Browsers use WebSocket over TCP, and so does any device whose UDP does not get through. `hawser_quic_connections` says how many connections are QUIC. Both kinds count against `limits.connections`, and only TCP against descriptors.
When every node is full, a newcomer gets the place of the connection that has been idle longest. That device returns within two minutes, or at once if its user acts,
so its messages come late and none is lost. If `hawser_evictions_total` grows, add nodes or raise `limits.connections`.

- **To keep QUIC out,** have the firewall reject the UDP port. Dropping works too, and costs each dial 0.1 s.
- **Raise the kernel's limit on socket buffers** by installing [`hawser.sysctl.conf`](../../deploy/hawser.sysctl.conf). A rising `RcvbufErrors` in `/proc/net/snmp` shows that it is too low.
- **A balancer** must keep each UDP flow on one node, and show the device's own address. One that forwards only TCP does no harm.
- **`hawser reset-connections`** is a second process, which the relay starts. If the relay dies, it tells the QUIC devices at once, as the kernel does for TCP. Signal only the relay itself.
  If both are killed together, as in a container, an idle device finds out at its next ping, as after a power cut.

## Changing the nodes

| To | Run `hawser admin` |
|---|---|
| Call off a change that is not complete | `call-off`. A node that was drained stays so. It also withdraws every order that is not recorded yet, such as a `move` or `drain` given in an outage, or a `declare-dead` that no cold start has gone by. Leave it running until a majority is back. It fails if the cluster completed a change first |

Each command waits until it is done, or until `--timeout` runs out, and can be interrupted and repeated. Its order holds only if nothing else has changed those nodes since the command began, so an order that waits on a node which is cut off cannot undo a later one.
It is recorded whole or not at all. A command that is overruled or called off fails, and says so. Afterwards **copy the new
`federation.toml` to every node**, which needs it only if it loses its disk and has no `learned` folder.

**The number of nodes.** A device adds people to groups only on the word of a majority of the nodes. The nodes sign their number, and a device takes a new one from a majority of the old.
After `declare-dead --accept-loss`, or a restore from before the cluster doubled, too few are left for that. `declare-dead` and `resume` then sign it with `authority/`, if the folder has that.
Otherwise nobody can be added, and after a day messages wait, until you run `resume` in a folder that has. `status` warns of it, and after `declare-dead` exits with 9.
Destroy the `directory.key` of a node that is gone.

If a node logs that `a peer's snapshot has rewound device lists`, some node has been tampered with. It attests none of the accounts in `undone.json`, in its `data_dir`. Replace that peer, repeat those accounts' revocations, and then delete the file and restart the node.

**Copies of the folder.** The cluster's list of nodes is the authority, and `admin` and `invite` first bring `federation.toml` up to date
from it. So several operators may each keep a copy. An order names its node by the random `uid` that `certify` gave it, and cannot
fall on another. If two copies gave out the same id or name, the node that was added first keeps it. The other copy then changes nothing, but in an outage, until
you `forget` its node. A member's name and id stay taken after it is removed.
Several commands may run in one folder at once: each writes only its own changes, under a lock on the folder.

`move` refuses to send a node to a new address while another runs but does not answer at its listed one, as the first could not reach the second. Stopped nodes can be moved together.
Give the other nodes the new `federation.toml` only once the moved node runs at its new address, because one that restarts with it dials only there.
`move` also asks each node at the address that you name. So it can take back a mistyped move of a cluster's only node, which no other command can then reach.

If a majority lose their addresses at once, the cluster cannot record a `move`. Write the new addresses into `federation.toml` by hand, copy it to
every node and restart them; then run `move`, so that devices are told.

A removed node can be added again with its old disk, if its own list of nodes still shows some member that is up. Otherwise `add` and `replace` refuse it: empty its `data_dir`, and start it with today's `federation.toml`.

A new node is first *joining*, and an old one *leaving*. The votes change once every new node holds its share, and all history would outlast a minority of the new list.
**A change waits a day,** until [images of the old nodes](../../docs/operations.md#after-a-power-cut) have expired, if most nodes would be new, or if the cluster outgrows its *cap* of twice its majority: 4 for 3 nodes, 10 for 9, 42 for 40.
`--skip-wait` is your promise that no such image will be started. On loopback images never expire, so such a change needs it. `cluster.planned_nodes` leaves room to grow instead, but a smaller cluster then has no cap.
Nothing is known of what a node that is down holds. So once it has been down for `archive.presume_lost_s` (60), a change also goes ahead if it leaves no fewer
running nodes than before, each with fragments of its own, and they can read all history. A dead node therefore does not keep its vote while history is recoded, though `remove` returns only once the nodes that are known to hold it outlast a minority, or the disks have no room for more.
Running nodes leave without being replaced only once the other *running* nodes outlast a minority. If that would not fit, first bring back the nodes that are down, or declare them dead.
If most of the new list goes down meanwhile, files wait. `status` says so: start those nodes, or run `call-off`.
If that lasts 30 s, and a file is waiting or a shard's backlog is half full, the cluster calls the change off by itself. `status` then fails until you repeat the command or run `acknowledge-call-off`.

A joining node is given its own fragments of the existing codes, so it needs room for as much as the others hold *now*, and **replacing nodes recodes nothing**.
History is recoded only when the list has shrunk,
or when that saves a sixth of the space. Each command first says what it will take,
and refuses a new node whose disk is too small, or a removal of running nodes that the rest have no room to make up for.
A joining node takes no devices and a leaving one sends them on, so a change that would leave no other to take them is refused too. To replace every node, use two commands, or `add` the new ones and then `remove` the old.

A drained or leaving node tells its devices to move to the active nodes, and serves each until it has. It fails `/readyz` unless it hears of no active node that is caught up.
So such nodes count towards the minority that may be lost. **To keep devices off a node whatever happens, stop it.**

Devices are told of the new list when they next connect. One whose known relays are all lost dials the **fallback address** in its invitation, a name that you keep pointing at any relay.
Give it to `hawser init --fallback-address HOST[:PORT]`, or for later invitations put `fallback_address = "HOST:PORT"` at the top of your `federation.toml`. For browsers, `web.certificate` must cover that name.
Without one, point a lost node's DNS name at any other for as long as devices may be away.
Failing both, give the device's user any relay's address for [`HAWSER_RELAY`](../../docs/cli.md).

**Restarts and upgrades.** `systemctl restart hawser` hands over the node's shards, and gives its devices
three seconds to connect elsewhere, first. Go one node at a time, and wait for its `/readyz`, or for `hawser admin wait`.
A node opens what any earlier release stored. One that meets a format it does not know says so and stops, or refuses the peer, and never guesses.
So **an upgrade that changes a format cannot be rolled**, or undone. [Upgrading](../../docs/upgrades.md) has the steps.

**A node is spare** only if a majority could go on without it. Status, `wait`, `relay --check`, `--dry-run` and `hawser_spare_nodes` count no node that is down or catching up, has an expired certificate,
has no room for messages, cannot write its archive or cannot read history. Of two nodes with no link between them, they count one. `wait` waits for all of that to be mended, and `remove` refuses to leave no sound majority.

**A restart of the process keeps the node's votes,** so a cluster with no node to spare pauses for it and then goes on. That takes `cluster.run_dir`, by default `/run/hawser`, to be a
directory on a `tmpfs` that only the relay's user can write. The systemd unit makes it, and keeps it through `systemctl restart` and through a kill. Without it the relay logs a warning as it starts.
A reboot, `systemctl stop`, a new container, a panic and a failed disk all lose the votes until the others have caught the node up. Never copy that directory or let it be swapped out (the unit forbids swap and core dumps), and never resume a snapshot of a relay's machine
with its memory: boot from the snapshot's disk instead. Such a node has forgotten what it acknowledged, so it can fork a group. An even list of nodes outlasts one such machine, unless the snapshot is from a cold start. On an odd list its peers often stop it, but not always. It is sure to notice only if it can read `/dev/vmclock0`, which Firecracker provides, as does QEMU
with `-device vmclock`. It then exits, and starts again without its votes. That [has not been tried under a hypervisor](../bugs/n44-a-relay-resumed-with-its-memory.md). An older such device reports a live migration in the same way, so migrate one node at a time. `relay --check` warns on a virtual machine that lacks the device.

**Ready means repaired.** A node that starts votes and takes devices once its logs are current. It is *ready* only once its disk also holds its share of history and files,
and `/readyz` says how many fragments are left. With an empty disk that [takes hours](../../docs/operations.md#how-long-it-takes), during which it counts as lost for history. Never restart a node for being unready: `/healthz` is the liveness probe.

`scripts/operate` grows a cluster from 3 nodes to 9, restarts each and shrinks it again, under load and the checker.
It prints the longest wait in each step. In two runs of an older commit on one machine, [that was under 0.2 s](../decisions/devices-move-before-a-relay-goes.md).

## After a loss

When nodes are gone for good, the cluster carries on. But it can lose that many fewer, and `hawser admin status` says how many: once for writes, and once for history.
For writes, a node whose disk has no room for messages counts as lost already.
Its disks also fill faster, since it cannot tell a dead node from one that is cut off and will return. New history is coded to outlast a whole minority *besides*
the listed nodes that are down, whatever room that takes. **If the disks fill, messages wait on devices** until those nodes return, are replaced or are declared dead.

| Down, of 40 | Fragments that new history needs | [Harborline's disks](../../docs/operations.md#sizing) are full after |
|---|---|---|
| 14 | 7, instead of 16 | 12.6 days |
| 19 | 2 | 2.3 days |

That is arithmetic, at the mean rate of traffic. `HawserRedundancyReduced` pages long before, and status names the command that ends it.

A shorter list calls for more redundancy too. New history always outlasts a minority of it. **Older history is recoded only as far as fits four fifths of its space on the smallest disk,** and never
has less redundancy than it had. If that is not enough, status says that the disks are too small, and `HawserRedundancyReduced` says how many more nodes
may be lost. After 19 are declared dead, writes would go on after 10 more losses, and the older history would outlast 8.

So a minority of the list is not always spare. `declare-dead` first asks the nodes that are up which fragments they hold, and wants `--accept-loss` unless those give all history back.
If they do not, status fails and `HawserHistoryLost` pages, whether or not anyone has been declared dead.

This is a scaled simulation under steady traffic, with 2.44 TB on each 4 TB disk. [Harborline's disks](../../docs/operations.md#sizing) are about as full. The command is
`cargo test -p hawser-archive --test archive losses::harborline -- --nocapture`. It stores a whole day at once, and so refuses messages sooner than relays would.

| Dead of 40 | Remedy | Fullest disk at any time | In the end | More that history then outlasts | Messages wait |
|---|---|---|---|---|---|
| 14 | `replace` | 2.87 TB | 2.44 TB | 24 | No |
| 14 | `declare-dead` | 3.24 TB | 3.04 TB | 10, and 13 once it is recoded | No |
| 14 | None, for 35 days | 3.51 TB | 3.13 TB | 10, and 19 once the older history has expired | Yes |
| 19 | `replace` | 2.96 TB | 2.36 TB | 24 | Until it is complete |
| 19 | `declare-dead` | 3.31 TB | 3.15 TB | 5, and 8 once it is recoded | Until they are declared |
| 19 | None, for 35 days | 3.51 TB | 3.21 TB | 5, and 19 once the older history has expired | Yes |

`losses::every_count -- --ignored --nocapture` tries every remedy for every count of dead nodes on 3 to 40, in about ten minutes.
`LOSSES=1 scripts/operate` follows these steps on real relays, under load and the checker. On a busy machine, its longest waits were [up to 3.9 s](../runs/the-eased-checks-were-looked-at-again.md#two-goals-that-are-still-missed).

### How long it takes

Rebuilding reads all history once, however many disks are being filled, and every whole node reads its part at `archive.repair_mib_per_s`.
At the default, 40 relays on one machine [read 1.3 GB/s](../decisions/every-node-rebuilds.md) and filled an emptied disk at 88 MB/s, which is **2.5 TB in 7.9 hours**.
Measure it with `cargo test --profile bench -p hawser-cli --test relays rebuild:: -- --ignored --nocapture`.

Recoding is done by the leaders alone, at the same rate each. `--dry-run` works out both times for your cluster,
and [`hawser size`](../../docs/operations.md#sizing) for one that you plan.

## After a power cut

**Start an image from before a change of the nodes only with today's `federation.toml`.** If it has made a second cluster, `status` and `wait` say that nodes disagree on the list.
Stop the restored nodes, empty their `data_dir`, and start them with today's file. What only they acknowledged is lost.
An emptied node finds the others by that file, and by `learned/nodes.toml`, which it writes beside its key.

## After a rollback

If every relay is put back from a backup or a snapshot, the relays cannot tell. The first device to connect that had read a
lost record proves it. From then on `hawser admin status` and `hawser admin wait` fail and give the period that was lost,
`hawser_rolled_back_shards` is above zero, and `HawserRolledBack` pages. A device cannot fake this proof, and a relay that lags
cannot cause it. The relays go on serving. A device that had read a lost record tells its user, and stops in that group only, which it can still leave.

- **If the newer disks still exist,** stop every relay and put those back. The stopped groups resume. What was acknowledged
  after the restore is lost instead, so do it soon. A majority of the disks is enough: a relay with the other history moves its data to `log/damaged`, and rejoins empty. If the disks show no majority, `status` names those that differ.
- **If not,** take these steps in order.
  1. Run `hawser admin invitations`. One that was used or cancelled in that period is open again, so cancel all that you are not sure of. `hawser admin resume --cancel-invitations` cancels every one, and voids every unused link.
  2. Revoke again every device that was revoked in that period, since it can connect again. Off-board people again, and repeat your other orders.
     If the command knows no such device or person, their enrolment was lost too, and the relays now refuse it.
  3. Look at `hawser admin person` for each of those people, and revoke any device that they do not know. A thief may have enrolled one since the restore.
  4. Have the admins of stopped groups create new ones, and run `hawser admin acknowledge-rollback`.

The relays refuse every invitation that the backup lacks, and every link from before the restore. So an honest device that enrolled in the lost period
needs a new invitation or link. That goes by the date on an invitation, so keep the clock right where you run `hawser invite`.

If no device had read a lost record, there is no proof and no alarm, but take the same steps. With `cluster.list_lifetime_s = 0`, or backups made under 0.1.0, the relays refuse nothing until they have a proof or you run `resume --cancel-invitations`, and such devices enrol again by themselves, revoked or not.
That also goes for backups made under `414cbc76`, if its upgrade from 0.1.0 was no cold start and none has followed. To keep out at once a person whose whole account was lost, `invite` their handle and `offboard` it.

Relays that all start with empty disks have lost the key that checks the proof. Devices still warn their users, but the only
sign here is `hawser_lost_cursors_total`, which counts unproved claims too.

## People

The cluster holds the only record of people and invitations, so these commands need it to be running.

| `hawser` | Shows or does |
|---|---|
| `invite HANDLE` | Makes an account, and prints a code that works once within 7 days, or `--expires-in`, or `--valid-for` if that is shorter. A handle that is taken, or looks like one that is, is refused. |
| `invite HANDLE --another-device` | Prints a code for one more device of that person, as when they have lost their only phone. Be sure who is asking: the new device is that person, and joins all their groups. |
| `invite HANDLE --recovery` | Prints a [recovery code](../../docs/operations.md#a-lost-phone) for that person, and cancels their last. It is open for `--valid-for`, which is two years. |
| `admin people`, `admin invitations` | Every account; every invitation that is still open |
| `admin cancel ID` | Cancels an invitation, or fails if a device has used it. It also takes the code or link as it was printed, which is the only name of a link that a person made. |
| `admin offboard HANDLE` | Ends all of a person's devices and invitations, for good, and with them their admin rights. If they are a group's only admin, it asks on a terminal who succeeds them, or takes up to 16 of `--successor HANDLE`. Each group gets the first who has a device there, or else its member of longest standing. The handle is never reused. |

A device renews itself whenever it connects with less than half of its term left. The term is two years, or `invite --valid-for`.
A device that expires is removed from its groups, as a revoked one is.

### Clerks

The key works for handles that begin with the prefix, or for all with `--prefix ""`, for a year or `--valid-for`. Pass the `.key` file on privately and delete it. Keep the `.id` file, by which it is revoked.
The clerk [uses it](../../docs/cli.md#clerks-and-rosters) on an ordinary enrolled device, and needs nothing else of the federation's folder.

### A lost phone

The new phone joins each group as soon as any member is online, and gets all that is written after it enrolled. So does a linked device whose owner's last seated one is revoked, though only a member who may add people seats that.
A member must add it by hand if none has been online by 30 days after the invitation's expiry,
or if release 0.1.0 made the invitation. If a later invitation was used first, it waits for that one's device or a member who may add people, and `enrol` says so. A group whose every device has ended is over.

A group whose only admin has no device has nobody to act as one. Invite her again, or off-board her.

## Devices and groups

An id is all 32 digits, as `person` prints them.

| `hawser admin` | Shows or does |
|---|---|
| `person NAME`, `device ID` | Devices, and the groups that they are in: up to 16,384, which a person's devices share. It says if there may be more. |
| `group ID` | Its epoch, and what a commit costs against what it would in a full tree. Above three times that, the relay has members repair it. |
| `halted` | The groups that take no messages, and [why](../../docs/operations.md#halted-groups) |
| `suspend GROUP DEVICE` | Bars the device's owner from changing that group's keys and members, for a day or `--for TIME`. `--for 0s` lifts a suspension, including one for a poisoned commit. |
| `revoke ID` | Cuts the device off at once. Each of its groups takes no message until a member has committed its removal, which any member does by itself. |

## Halted groups

A group takes no message between a removal being logged and some member committing it, so that the removed device reads
nothing more. Any member that is online does that within a moment. A halted group with nobody online is normal, and
counts in `hawser_halted_groups`. If somebody is waiting to send, it also counts in `hawser_blocked_groups`, and
`hawser admin status` warns of it.

`hawser admin halted` lists them, the blocked first. For each it names the departing devices, who asked for that, and every
member that was given a turn and made no acceptable commit.

| It says | Do this |
|---|---|
| One person's devices fail | That person's app is faulty or hostile, and anybody else who connects resumes the group. `suspend` the person to keep them from changing the group, or `revoke` the device. |
| Every member fails | They do not accept the removal's signature, which is a bug to report. `revoke` the departing device: they accept the authority's word instead. Its owner needs a new device, which joins this group only if somebody adds it. |

A suspended person still reads, sends and leaves, and their other changes stay queued. Their devices may rejoin three times, and then once an hour, unless a recent commit of theirs was reported. But a device that needs new keys first, as the web app does at each
start, cannot send until your suspension ends. After a reported commit, any other member that is online commits the person's new keys and additions.

None of these gives anyone a key, adds a reader or undoes a removal. There is no command to resume a group without its
removal, because the removed device could then read what is sent.

## Clocks

Nodes go by what a majority of their clocks show, so a wrong minority changes nothing. If no majority agree, as with one node of three down and another's clock wrong,
`status` warns, and messages are kept longer by as much as the clocks differ, or for as long as they do if that is less.

**The cluster follows no leap of over two hours without your word,** since one bad time server could otherwise expire everything. Its time runs on from where it was, all goes on working, and `status` warns.
If the clocks are wrong, mend them, and that is all. If they are right, as after every relay was stopped or paused for long, run this on a machine whose own clock is right:

```sh
hawser admin confirm-time
```

Until then messages are dated early, and messages, invitations and devices' terms expire late. What is sent meanwhile still gets its whole period.
`hawser admin resume` gives the same word after a power cut. On Linux, the time for which a machine was suspended needs none.
Tests that skip days can start relays with `--follow-clock-leaps`, or with `HAWSER_FOLLOW_CLOCK_LEAPS=yes`.

The cluster's time never goes back. If it is ahead, as when a wrong time was confirmed or an earlier release followed one, `status` warns. Invitations, clerks' keys and devices' terms go by that time, so lengthen them by the lead.

## Certificates

They last five years, and the root twenty. `hawser admin renew` writes new ones, for the operator too, and for joining nodes if the cluster can be asked. Copy each
node's pair over, and there:

No connection is closed. A node keeps its old pair if it cannot use the new, so see that `hawser admin status` shows the new
lifetime. Replacing the root is not built. A removed node is refused by its peers. Browsers need [a second certificate](../../docs/web.md#putting-it-in-front-of-people) on each relay.

If an operator's key is lost, run `hawser admin revoke-operators`. It writes a new one to `operator/`, and the nodes refuse all earlier ones. Copy that folder to the other operators, and
`federation.toml` to every node: one that was down meanwhile otherwise obeys the old keys until it has caught up. The command needs a running cluster, and can be repeated if it is interrupted.

## Push

Relays wake devices whose apps are closed, through the push service that each device names. For that a node needs DNS, outgoing https with TLS 1.3 and no proxy, the system's root certificates, and `push.key`.
`hawser init` makes that key, which is the same on every node. Replacing it voids every subscription. For a federation that has none:

```sh
hawser admin enable-push
```

Then install each node's `push.key` beside its `relay.toml`, and restart the nodes one at a time. Give every node the same settings:

| Under `[push]` | Default | |
|---|---|---|
| `allow_hosts` | Any | Push only to these hosts and their subdomains, on any port. The web app tells a user whose push service is not among them. Give bare names, such as `"push.example.org"`. |

| A try ends in | Counted in | Then |
|---|---|---|
| 2xx | `hawser_pushes_accepted_total` | It stands for the group's later messages, for as long as the answer's `TTL` says that it is kept |
| 401, 403, 406, 408, 429, 5xx, no answer in 10 s, no socket in 5 s, or no `push.key` | `hawser_pushes_failed_total` | It is tried again after 1 s, doubling up to 10 minutes, and no sooner than `Retry-After`. After a day, every six hours |
| 404 or 410 | `hawser_pushes_gone_total` | The subscription is dropped, and the device is told when it next connects |
| An unsound key | `hawser_pushes_unusable_total` | The same |
| An endpoint or address that this node forbids | `hawser_pushes_unusable_total` | It is tried again, as after a failure |
| Any other answer | `hawser_pushes_rejected_total` | It is tried again after 10 minutes |

A push stays due until its service takes it, or the device reads the message. `log.level = "debug"` logs each failure with its service.
A node has at most 1,024 requests under way, and 256 to one service. With fewer than 65,536 descriptors, it has fewer in proportion.

## Sizing

`hawser size` works out what each node needs, from the code's own rules and a few [measured costs](../decisions/sizes-are-computed.md). Its options
describe your load. The defaults are Harborline's: 40 nodes in three regions, two million devices, 800,000 connections, and 150,000 sends a second at the peak.
**This is arithmetic**, and no test has [met the goals at that peak](../../docs/performance.md#on-separate-machines): try your own machines with [`hawser-load`](../../docs/load.md).

So give each of Harborline's nodes **11 TB of SSD that honours syncs, 32 GB of memory, 8 cores and 4 Gbit/s each way**. The memory above leaves out
the kernel's socket buffers and page cache, and allows 6.4 KB for each enrolled device, where [2.7 KB was measured](../../docs/performance.md#a-month-of-churn). The history is [48 days of messages, and two years more of key history](../../docs/operations.md#retention). The latter is an estimate, so once you have traffic, check it against `hawser_archive_stored_bytes`.

A shard's log holds `cluster.snapshot_kib` or up to four times its snapshot's size, whichever is more, plus `archive.backlog_mib` at
worst, plus `cluster.trim_delay_s` of traffic, and up to 30 s more while another relay is restarting or catching up. If archiving stalls, sends are refused rather than let it grow.
So that restarts are short, a log that has outgrown its snapshot is also snapshotted once it reaches its share of 4 GiB.

**Wide-area traffic.** A large entry [enters each region once](../decisions/regions-forward-the-log.md), or twice while nodes there keep stalling. An entry is one shard's messages of one pulse, and
is large from 680 bytes in a region of thirteen nodes, or 4 KiB in one of three. Smaller ones, and all that a node is sent to catch up, go straight from the leader. Archiving sends almost nothing, as each node computes
its own fragment.

**Keepers.** Each region keeps a whole copy of the last `archive.keeper_hours` of history, 16 by default, spread over its nodes. Catching up within those hours
crosses no region. The copies outlast restarts. They count as free space, and the oldest go first if the disk fills or they reach `archive.keeper_mib`.
A node fetches those that it lacks at half of `archive.repair_mib_per_s`, and takes over those of a node that has been down for `archive.presume_lost_s`.
`hawser_archive_fragment_fetches_total` counts the fetches that no keeper answered. When a whole region catches up at once, each node reads and sends about as much for its peers as for its devices: [6 Gbit/s in all](../../docs/performance.md#serving-a-nights-history) for a million records a second. With up to three nodes each holds all history whole, so none keeps copies.

**The scrub.** Each node reads all its fragments back at `archive.scrub_mib_per_s`, rests for a day, and begins again. So on Harborline's disks rot can lie
unseen for ten and a half days, unless a read finds it. A restart begins a new pass, at a random shard.

## Disks

On ext4 or XFS, no relay exits because its disk is full. Each measures the file system of its `data_dir` ten times a second, blocks and inodes
alike, and tells the others. As it fills, the least important writes stop first. The *reserve* is a hundredth of the disk but at
least 1 GiB, or a quarter of a disk under 4 GiB. `disk.reserve_mib` sets another. The *margin* is twice the reserve, or an eighth
of the disk if that is less.

| Free space falls to | Of 4 TB | What stops | What people see |
|---|---|---|---|
| The reserve and two margins | 200 GB | The [keeper](../../docs/operations.md#sizing) holds nothing. Until then its copies shrink to leave this much free. | Catching up is slower |
| The reserve and one margin | 120 GB | Files | "The relays have no room for more files." It is not sent, so that it holds up no message. |
| The reserve | 40 GB | Messages, new groups, additions, key rotations, key packages | The app says that the servers are full, and `hawser send` exits with 4. Devices keep it all. |
| Half the reserve | 20 GB | Commits that remove somebody | A removal or revocation is still saved, and its groups take no message until it is committed. |
| A quarter of the reserve | 10 GB | The node stores no more fragments, not even repairs | Nothing. The rest is for the log. |
| Nothing | 0 | The node's log waits for room, and it stops voting | Its devices move to other nodes. |

Reading and expiry go on as long as a majority can write their logs. Records that are acknowledged and not yet archived count as
written. `hawser_disk_room_bytes` is what a node has left above its reserve.

**Files, messages and commits stop only when no majority of the nodes has room for them.** So a minority of disks that something
else has filled stops nothing. Treat such a node as one that is down: history is spread without it, which takes more of the other disks.
Once it has room it catches up, with no restart. It can also be restarted while it is full, but a
[cold start](../../docs/operations.md#after-a-power-cut) waits until it has some room.

```text
$ hawser admin status
...
Writes   STOPPED: the disks are full.
Disks    are FULL: messages wait on devices. Removals and revocations still work.
         east-1 has 39.12 GB free of 4.00 TB: it is using its reserve.
         ...
```

If nodes are down, start them, or [declare them dead](../../docs/operations.md#after-a-loss) if they are gone. Otherwise, to make room, enlarge the file systems, which needs no restart; delete whatever else is on them; or
[shorten retention](../../docs/operations.md#retention). Adding nodes helps only while there is still room to recode. If you do nothing, each hour's
expiry lets about an hour's messages through. Sending resumes by itself, and a waiting device tries again within 48 seconds.

Use ext4 or XFS, with all of `data_dir` on one file system. One that reports a lack of room only at a sync, as Btrfs, NFS and
thin volumes may, looks like a failing disk, and the relay exits. A user's quota is not seen coming, but is waited out like a full disk.

## Retention

Messages and files are kept for 30 days, and usually freed within a day after. While any device with a paused request has been away for between 14 and 31 days, all of them
are kept for up to 17 days more, so a large federation keeps 47 days, which `hawser size` allows for. A device that was away for longer is told
which records it missed, and rejoins by itself. The period is one value for the whole cluster, from 2 to 365 days, and is in no
configuration file. The authority's key signs each change, since devices use it to catch a relay that lies about expiry.

A group's **key history**, which is its commits, Welcomes and public trees, is kept for 730 days longer. So a device that returns within its default term reads every message that is still kept.
Shortening the period frees almost none of that. It takes about twice the bytes of the commits, and two trees a day for each group whose keys change that often. `hawser size` allows 20 KB a day for each device, as in Harborline's load model.

The command returns when every shard has saved the change. It does so even for the period that is already set, which cancels any interrupted change that is still on its way. Connected devices hear of it then, and others when they connect.

## How long a restart takes

A node lists every fragment before it is ready, and a full one has about 2.5 million. To time that on your own disk, as root:

```sh
cargo build --release --bin hawser --example segments
scripts/time-restart /mnt/scratch        # needs 20 GB, and a quarter of an hour to make the fragments
```

| From starting to ready, on 8 cores and ext4 | Cold page cache | Warm |
|---|---|---|
| Local SSD | 24 to 30 s | 10 to 13 s |
| Held to 3,000 operations and 125 MiB a second | 38 s | 14 s |

A cold start makes 76,000 reads, of 1.6 GB in all. This is one relay with few groups, so it leaves out reading a large
population's snapshots, and catching up on what was missed. [The journal](../decisions/a-full-node-restarts-in-time.md) has the runs.

## Files

Files are erasure-coded beside history, in `archive` under `data_dir`, and are repaired, moved and judged healthy with it. They cost
the same: 2.5 bytes of disk a byte on five nodes or forty, and 3 on three or nine. Even the smallest takes a block on every
node. They go a day after the messages of their time. Each crosses between nodes 2.5 to 3 times on the way in, and once for each
node that serves it. [The journal](../decisions/files-are-segments.md#measured) has timings.

`files.total_gib` (100) is their share of the disks, which `hawser size --files-gib` allows for. Raise it with the disks, on every
node. Once `hawser_archive_file_bytes` reaches it, or the [disks are nearly full](../../docs/operations.md#disks), senders are told that there is no
room. A person is refused sooner, once her own files take over 25 MiB and more than is left. In memory they take `archive.file_cache_mib`, about 64 MiB that waits for a slow disk, up to five times `files.upload_mib`, and a part of
`hawser_archive_index_bytes`.

## Watching it

Logs go to standard error, as JSON if `log.json` is set, and record every order that changes something. A relay never waits for its log:
if that is not read, it queues 10,000 lines, drops the rest, and later logs how many. A relay has no
group secret to leak. Load [`alerts.yml`](../../deploy/prometheus/alerts.yml) into Prometheus, with the job named `hawser`,
and import [the dashboard](../../deploy/grafana/hawser.json) into Grafana. `make test-alerts` tests the rules. Give one Prometheus one cluster, keep its targets in step with the nodes, and
have something else watch Prometheus.

| Alert | What to do |
|---|---|
| `HawserOutage` | No relay is ready, or Prometheus reaches none. `hawser admin status` tells which. Start the relays, and see [after a power cut](../../docs/operations.md#after-a-power-cut). |
| `HawserNodeDown` | Read its log; it exits, and says why, if its disk fails (but not if it fills). A damaged log it sets aside when it next starts. Start it again, with an empty `data` folder if need be. If the machine is lost, [replace it](../../docs/operations.md#changing-the-nodes). |
| `HawserNodeNotReady` | `hawser admin status` says why. Expected while it is drained, joining, leaving or rebuilding. If a rebuild does not advance, look for a full or failing disk, and bring back or remove the nodes that are down. Otherwise check that it reaches the other nodes' peer ports, and they its. |
| `HawserShardLeaderless` | A majority is down or cut off. Bring nodes back, or mend the network. Devices keep what they could not send. |
| `HawserClocksLeapt` | If the nodes' clocks are wrong, mend them. If they are right, run `hawser admin confirm-time`. See [Clocks](../../docs/operations.md#clocks). |
| `HawserNoSpareNodes` | Stop any rolling restart. Bring nodes back, mend what `hawser admin status` warns of, make room on any disk that is full, or remove those that are gone, which lowers the majority. During a change of the nodes, it also counts those of the next list. |
| `HawserHistoryAtRisk` | Nodes are down, or lack fragments. Bring them back or remove them. If `hawser_archive_lacking_fragments` is falling too slowly, raise `archive.repair_mib_per_s`. |
| `HawserRedundancyReduced` | Nodes are down or lost, and the others have no room to make up for them. The alert says how many more may go. While those nodes are listed, the disks are filling. Start them, [replace them or declare them dead](../../docs/operations.md#after-a-loss), or enlarge the disks. |
| `HawserArchivingStalled` | Too few nodes can write fragments. Look for full or failing disks. During a change of the nodes, start those that are down, or run `call-off`. Do not `remove` joining nodes instead, as those that they were to replace would still leave. Sends resume by themselves. |
| `HawserDisksFull` | Messages wait on devices, and nothing is lost. [Make room](../../docs/operations.md#disks), or `declare-dead` any nodes that are gone for good; they resume by themselves. |
| `HawserDiskFullSoon` | At the last hour's rate, it reaches its reserve within a day. Do as for the next alert, now. |
| `HawserDiskFilling` | If it is the only one, see what else is on that disk. Otherwise all nodes fill at the same rate: [make room](../../docs/operations.md#disks) on all. Never delete files by hand. |
| `HawserDiskFailing` | Damaged fragments are rebuilt without you. If `hawser admin status` says that it cannot write to its archive, its log says why, and it is not counted as spare. Unless a folder's permissions are to blame, stop the node, change the disk, and start it empty. |
| `HawserDiskSlow` | Its writes keep taking longer than an election timeout. Sends and elections wait for it whenever the other nodes are no majority. Bring back any that are down, and then change the disk. |
| `HawserLogDamaged` | The node has moved its log to `log/damaged` in its `data_dir`, and votes again once it has caught up. Nothing is lost. Check the disk, unless the folder has a `diverged-1` from [a rollback](../../docs/operations.md#after-a-rollback), and delete that folder when the node is ready, or move it sooner if `status` says that the disk is full. |
| `HawserHistoryLost` | The nodes that are up hold too few fragments of some history. More than a minority of disks were lost at once, or too many [after others were declared dead](../../docs/operations.md#after-a-loss). Start any nodes that are down, or put any of the old disks back. Devices that need it wait until it expires, which for key history takes two years: have those leave the group and be added again. A group whose key tree was in it gets that back from a member by itself: the leader logs the group's id, and counts it in `hawser_unreadable_trees_total`. Until one is online, a removal halts that group. |
| `HawserCertificateAboutToExpire` | Renew it now. A node with an expired certificate is not ready, and no device, peer or operator can connect to it. |
| `HawserWebCertificateExpiring` | Renew [the certificate for browsers](../../docs/web.md#putting-it-in-front-of-people) with its own authority, and send the relay SIGHUP. If renewal is automatic, it or that signal is failing. |
| `HawserWebCertificateUnusable` | No browser can connect to that relay, though other devices can. `hawser admin status` says whether the dates or the host are wrong. Replace the certificate, and send SIGHUP. |
| `HawserSettingsDiffer` | `hawser admin status` names the nodes. Make `cluster.nodes_per_leader` the same on all. Until then all go by the least value among those that are up. |
| `HawserPushesFailing` | Closed apps are not being woken, though no message is lost. Check that the node has the federation's `push.key`, a right clock, root certificates and a way out. See [Push](../../docs/operations.md#push). |
| `HawserRuleBroken` | This is a bug in Hawser. Every node passed over the entry alike. Report it, with the error in the node's log. |

## When it is slow

| `stage` | From, and until | If it is the slow one |
|---|---|---|
| `request` | A request is passed on, until the node's thread gives its sender a first turn | That thread lacks processor. |
| `forward` | The device's node, until the leader's | A link between nodes is full, or their clocks differ. |
| `batch` | Waiting for the leader's next append | It is at most 40 ms, and rises by itself under load. |
| `quorum` | That append, until a majority has synced it | Look for a slow region or slow disks. |
| `apply` | The round in which a node applies records | The node's thread lacks processor. |
| `gateway` | That round, until the last device has been written to | If `hawser_write_limit` is above zero, the node's link is full, as `hawser_egress_delay_milliseconds` or `hawser_regional_delay_milliseconds` will show. Otherwise its gateways lack processor. |
| `socket` | Waiting for room in one device's socket | Those devices have slow links. |

`hawser_thread_lag_milliseconds` is the longest that work has lately waited for the `consensus` thread, the `node` thread, which applies the logs, and any `gateway`. A node that is two election timeouts behind, or has done nothing for one, hands over
its shards, and after five it sends its devices elsewhere. `hawser_dropped_datagrams_total` counts what its peers sent it while it was too far behind to take it.

`hawser_socket_writes_total` and `hawser_sent_bytes_total` say what goes to devices. `hawser_peer_sent_bytes_total` and `hawser_peer_sent_frames_total` say what goes to other
relays, and `hawser_wide_area_sent_bytes_total` and `hawser_wide_area_sent_frames_total` how much of that leaves the region. Compare them with `hawser_log_bytes_total`.
`hawser_quic_sent_packets_total` and `hawser_quic_received_packets_total` count QUIC's packets, `hawser_quic_losses_total` its losses, and `hawser_quic_probes_total` its overdue acknowledgements.
`hawser_queued_handshakes` counts the devices that are waiting to
connect, and `hawser_messages_in_flight` the messages that wait for room in the logs that a node leads. `hawser_refusals_total` counts the requests that were told to come back later.
