# Frozen groups are paid for by those who report them

## The problem

Only its members know a group that is younger than the backup, so the relays take its first report on trust. Anybody can therefore make one up, of any size. Seven bugs came of that: [XG1](../bugs/xg1-one-device-killed-the-relays-of-a-restored-cluster.md), XG2, XG3, XG4, XG7, XG8 and XG9.

## The rules

1. An id is live or frozen, never both.
2. What a report adds to the state is counted against its sender's person, up to 3 Mi *items*. A fact is one item, of about 16 bytes, and a witness is three.
3. A request is charged for the items that it will touch, at 2 µs each, in a token bucket of one second.

## The options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| Count a group against its first reporter | Any member could then use up her share, with a large roll of a later epoch. It also leaves out the groups that the backup has, whose members can swell them just as well |
| Forget a reporter's groups when he is revoked | Revoking a lost device is how a restart is let go on. If that device reported first, the removals that only it and leavers knew would go with it |
| Drop witnesses whom the directory lacks | A device that enrolled after the backup can enrol again, and is then worth waiting for. Charging for the walk is enough |
| Keep the permit, and send the same bytes again | It saves building them, but they still pile up unread |
| One bucket for reports and answers | A large request empties it as it is logged, so its answer is refused, and the repeat does the same |
| Charge only on the leader | Every node applies each report, so with 40 leaders a person would have 40 rates. Every node charges as it applies |
| Limit the prompts to each device, from anybody | A stranger could use them up, and a witness who lacks the group would never be asked |
| Send no prompt past a block | Two admins may have blocked each other, and the restart would wait for good |

An answer is charged when it is made, and not when the request comes. Otherwise small requests that follow a large report into the log are priced by a group that is not there yet.

The counts are by device, as a shard's log cannot look up a person in another shard. The leader adds up a person's devices over all shards. They are in snapshots of format 16. Entries of format 15 are counted apart, in memory only, so that replicas of the two releases have the same snapshots.

## What it costs, and what is left

- A person who is the first to report over 3 Mi items is refused the rest, which other members can report. That is some 380 groups of 8,000 that the backup lacks, or 100 if anyone may remove. She can still answer as a witness wherever her roll adds nothing.
- The share is checked against what has been applied. Reports that are in flight can pass it, once, by a second's worth and one report for each leader.
- Until the upgrade is finished, a relay's restart forgets the counts.
- Whoever knows the id of a group that the backup lacks can still report it first, or create a group under it, and so keep it from being restarted. Its remedy is a new group.
