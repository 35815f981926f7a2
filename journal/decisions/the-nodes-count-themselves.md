# The nodes sign their own number

**The problem.** A device wants [a majority's word](a-majority-attests-device-lists.md), so it must know how many nodes there are. At first only the authority could say, through an operator's command.
But the number changes with no such command at hand: a change completes after its command has ended, a folder lacks the key, or disks are restored.
Devices then wanted too many signatures ([HC1](../bugs/hc1-a-shrink-stops-revocations.md), [HC3](../bugs/hc3-a-restore-from-before-growth.md)) or too few ([HC4](../bugs/hc4-devices-count-too-few-nodes.md)).

**The rule.** A device takes a later count from a majority of the number that it has, or from the authority.

- Shard 0's leader logs a count when the number changes, after a cold start, and every hour. Each node that agrees has its signature logged too.
- A shrink completes only once a majority of the old voters has signed the smaller number.
- Nodes keep each count that has more signatures than any later one. So a device that slept through several shrinks follows them in turn.
- A device gives its count in each Hello and Lookup, and is sent others only if the number has changed since. Nodes also learn from that when they are too few to convince it.

The hourly count is for a new device whose invitation has the wrong number. It cannot take an old count, as that may be from when the cluster had one node.

| Other option | Why not |
|---|---|
| `admin count-nodes`, and the same at the end of each change | Built first, and deleted. It had these three bugs |
| Refuse a shrink without the authority's key | That key is meant to be offline, and `declare-dead` must work in an outage. Growth also completes by itself |
| Each attestation carries its node's number | After a shrink the old majority is gone, so its word must have been stored |
| A device raises its number on any one relay's word | A captured relay could stop it from ever adding anybody |

**What it costs.** One entry of about 190 bytes for each node each hour, and about 7 kB to each device after a change of 40 nodes. Both are calculated. A shrink takes two more commits.
Devices take the smaller majority from when a shrink is ordered, and if it is called off, until they next hear an honest relay. So the operator's key can now lower the majority, by ordering nodes removed.

**What it leaves.** Half of the nodes or fewer cannot lower the number, since that is what captured nodes would do. After `declare-dead --accept-loss`, or a restore from before the cluster doubled, it takes the authority's key.
