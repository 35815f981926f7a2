# A cold start is an election that must be unanimous

## The problem

After a power cut to a majority, [no replica id survives](every-restart-is-suspect.md) to vote. A majority of the
restarted nodes is not enough: the one disk that it shares with an entry's majority may be the one that went back.

## The choice

Wait for every node not declared dead. The one with the best log summons the others to a term above all of theirs. Each
syncs that term, draws a new id, and says where its log ends. With all pledges in, the summoner leads, and its first entry
names the new ids. An entry was on a majority of disks, so it is in the best log unless a majority were damaged.

- **The term is synced everywhere before it is used.** My first sketch had the best node simply take over. But if it wrote
  an entry, was emptied, and later came back from a backup, a second cold start could have used the same term for
  another entry, and Raft takes entries of one index and term to be equal.
- **Founding is the same code,** with empty logs. So an emptied node cannot found a cluster while any other has a log.
- **The new membership binds a replica as soon as it holds the entry,** not when it commits. Otherwise a summoner that died
  just then would leave everyone waiting for it.
- **A majority of emptied disks is refused,** with a status that says so. Unlike a rollback this can be seen, and going on
  could accept a second commit for an epoch.
- **A random lineage** in each membership keeps another cluster's disk from being mixed in.

## Checked

A `stateright` model of three nodes lets a cold start begin at any moment, even beside a healthy leader, while any node
restarts and one at a time is emptied, rolled back or dead. It found no fork in 948,233 states (two terms, two faults) and
2,547,386 (three terms, one fault). Without new ids on restart, without waiting for all, or without the best log, it finds
one in four to six steps. The model takes an election, and the copying of a log, as single steps, and its node list is fixed.
Three terms with two faults was tried, and had not finished after a quarter of an hour on a busy machine.

I expected it to need the fourth rule too, a new id on pledging. It does not, with a fixed list: any old majority meets the
new one. The rule stays because that argument fails when the list is changing, and with new ids no argument is needed.

## Limits

- If the nodes in a *stale* configuration all lose their disks, they found a new cluster, though they may by now be a
  minority. Nothing on an empty disk can prevent that. Founding is now [possible only once](../bugs/r3-restored-founders-formed-a-second-cluster.md).
- A majority rolled back at once cannot be seen, and loses what only they held.
- Declaring a majority dead is taken as the operator's leave to lose data.
