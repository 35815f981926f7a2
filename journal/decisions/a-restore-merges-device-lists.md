# A backup holds device lists, and a restore merges them

**The problem.** The cluster held the only record of people. If every disk was lost, each of two million devices needed a new invitation, and every revocation was forgotten.

Only the chosen options were built. The others were weighed on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| What is saved? | Each account's signed list, in the wire's encoding, with block lists, revoked clerks and retention | Shards' snapshots: a group that is put back is a rollback, which its members refuse, and its history is gone anyway |
| Key packages? | None. A device restocks when it finds its shelf empty | A one-time package would be handed out twice |
| How is it consistent? | Pages are read in turn, from any node that has applied what the others had at the start. Accounts are independent, and lists only grow | One instant's snapshot would tie the backup to one node and one connection, and gain nothing |
| Where is it restored? | Into a running cluster, through its logs | Writing data folders needs every node stopped, and cannot mend a rollback |
| Who may restore? | The authority signs each page | An expiry in a list has no signature, so a stolen operator's key could have ended any device |
| Who checks the lists' signatures? | The command, before it signs | Leaders would spend their workers on it |

**Merging.** A list that begins with the backup's is left alone, and one that the backup's begins with is extended. So a restore keeps no record of progress, and drops no revocation.

**What we had not foreseen.** An empty cluster lets a device enrol by itself if its invitation has not expired, revoked or not, and devices dial all the time. That begins a second list, which would have kept out the owner's other phones.
Its events are now appended to the backup's list, if the rules allow them there. Any other divergence keeps the cluster's list, and the command repeats the backup's endings in it with the authority's key.

A restore also marks the time before the founding as an acknowledged [rollback](devices-prove-rollbacks.md). The existing rule then refuses the invitations and links that the backup lacks, with no new state.

**The file** is never replaced, since after a loss the nightly job would put an empty backup over the last good one.

**Following the guide found N574.** A roster took a lost group for a full one, and succeeded. A change that was queued in such a group would also have held up every roster for good. It now reports the group, and does not wait for the change.
`hawser groups` still lists a lost group as if nothing had happened, and it cannot be left.

## Measured

`cargo run --release --example directory -- DIR PEOPLE FILE` makes a backup of people with one device each. These are single runs of an optimised build, with three relays and 42 shards on loopback and their data in memory.
The machine was shared, with a load of 100 to 135 on 32 cores, and only the large run had priority.

| People | File | Backup | Restore | The command's processor time | Each relay's, for both |
|---|---|---|---|---|---|
| 100 | 53 KB | 0.4 s | 1.0 s | 0.6 s | 0.6 s |
| 2,000,000 | 1.02 GB | 3.0 s | 51 s | 364 s | 53 to 62 s |

The restore checks three signatures for each person, on up to 16 threads, so a laptop will need a minute or more. No relay stalled or lost a shard, and each ended with 3.0 GB of memory. Nothing was timed across regions.
A restore of 200,000 was also killed after 31,387, and repeated while one relay was killed. All were there afterwards.
