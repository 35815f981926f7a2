# A stranger's groups get a quota until the user accepts them

## The problem

One enrolled stranger founded 4,096 groups with low ids and a victim in each. The victim joined them all, its Hello listed them first, and the relay,
which follows 4,096 groups a connection, refused its real ones. The same groups also used up the victim's own allowance for making groups,
and each could send it as much data as the stranger's quota allowed.

## Options

*Only the last was built.*

| Option | Why not |
|---|---|
| Raise the limit, or put real groups first | The device still joins, stores and downloads without bound. |
| The relay refuses additions to a device with too many unanswered | It needs replicated state across shards, an honest commit is refused for another group's sake, and strangers could block real additions. |
| Join nothing until the user accepts | The user would have to decide with no name or message to go by, and a new hire would miss notifications. |
| **Join and read within a quota, then pause** | |

A paused device is just an offline member: it keeps its cursor and its key package's secret. The relay keeps the log only for a time, so [a pause only delays](a-quota-only-delays.md).

## Who is a stranger

Whoever is in none of the groups that the user has made, accepted or written in. That is what other messengers do, and needs no address book. Groups that
a contact added count for nothing here, or one careless contact could make thousands more. At Harborline one large group makes nearly everybody a contact,
so contacts have a bound too, though only on the number of groups.

The device has to know the adder *before* it downloads a tree of up to 14 MiB, so a Seat names the committer. That costs the relays 16 bytes for each current
membership. Ended ones are six times as many, and fall back on the group's creator. The Entry's GroupInfo then proves who it was. Any member may be
handed another's addition to commit, so a stranger could have had a contact's phone add the victim. A device therefore commits no other member's additions in a request.

At first any change that the user asked for counted as accepting, and linking a phone left requests out. An older test then failed: someone who had read a group
for weeks without pressing Accept did not get it on the new phone. Now only writing accepts, and the Welcome tells one's own new device that the group is still a request.

## The relay's side

A Hello was answered with every membership that its cursors did not cover. Now each adder gets a share, in round-robin order, and strangers a
separate total, so no number of them delays a contact. The Hello says which groups are accepted, which tells the relay who the contacts are. The device asks for
more only after it has dealt with some. Live notices were not capped at first, as one cap for all would let a flood delay real ones. Each adding account now has its own token bucket on each connection.
The gateway does not know who is a contact, so contacts have the same one, and the last Seat that was held back follows within a second to say `more`.

## Declining

A leave ends when the log shows the commit, which in a stranger's group may be never, and reading that far is what the quota is there to prevent. So declining signs a
Removal, which needs no keys, and stops. It has no acknowledgement and no timer: the relay offers the seat at each connection until it can say that it has ended.

## Measured

| | |
|---|---|
| One stranger, 4,096 groups, real relays | The victim joins 8, lists 16 more, and talks as before. Its Hello has 9 cursors. |
| Choosing those 16 on the node's thread | 2.8 and 8.9 ms (two connections, a test build, load 40 on 32 cores) |
| 20 strangers, 360 groups, in memory | One connection downloads 43 KB, with a contact's new group and its message |
| 2 MB of messages against a quota of 100 KB | 103 KB are fetched, and all 200 messages on accepting 29 days later |
| The simulator, where every third phone has a quota of 9 KB | 1,500 seeds, no failure; 364 requests were accepted after pausing |

The choice visits every membership, so it grows with the number of strangers: done at once, a hundred of them would have cost the node's thread some 300 ms for each
connection of their victim. It is now done in slices of 256 lookups. The first runs at once, which is all that most devices need, and the node does one further slice
each millisecond, for one device after another. By the figures above a slice takes 0.2 to 0.6 ms; that was not measured again. The victim's offers wait instead, and its messages do not.

Two other ways were considered and not built. A limit on additions at the gate would let strangers use it up and keep contacts out. An index by adder would
enlarge every membership, and still leave a visit to each adder.
