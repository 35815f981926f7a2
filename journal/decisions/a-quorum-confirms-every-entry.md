# On an even list, a quorum confirms every entry before it is logged

**The problem.** A leader whose machine is resumed with its memory gives the indexes of entries that it has forgotten to others, in the same term ([N44](../bugs/n44-a-relay-resumed-with-its-memory.md)).
Raft takes those to be equal, so one copy in any log forks it. The rules of [FE1](../bugs/fe1-a-resumed-leader-forked-its-own-term.md) depend on the machine being found out, and four tests on even lists showed forks where it was not, or too late.

**The design.** A leader reserves an index, and logs the entry once a quorum has confirmed a checksum of the term's entries up to it. That is [the round that batches of messages already waited for](a-majority-confirms-each-batch.md), so they pay no further round trip.
A voter keeps one promise for each shard: a term, an index and a checksum. [The guide](../../docs/consensus.md#confirmation) has the rules.

**Why it is safe.** Take the first index at which the original and the copy log different entries. Their logs agree before it, and a membership is proposed only after the last is applied, so both quorums are majorities of one set of voters.
If that set is even, they share a voter besides the leader. It promised one of them a prefix that covers the index. The other's log ended before the index, so the voter moved on only if shown that same prefix, and then the entries are equal.
A CRC-32 makes that wrong for one resumption in four billion.

| Question | Options | Choice |
|---|---|---|
| What does a voter confirm? | A round's number, or a random one. | Neither, as the copy repeats both. It confirms a checksum, which whoever hears the answer can check. |
| How does it know that a prefix extends its promise? | Send every reserved checksum, which grows with the queue. Or send only the new one, and repair gaps as Raft's appends do. | Send those since the last question to it, usually two. After a refusal or an overdue round, send all. |
| What if a voter restarts with its id? | Let it abstain for the term, which in a bare majority forces an election. | Keep the promises beside the restart marker. That is one write to memory for each turn in which it answers, and a torn one costs the ids. |
| What of Raft's own first entry? | Confirm it, which adds a round trip to every election. | A voter grants one request a term, so the term cannot begin at two indexes. |
| Which entries wait? | All, on every list. | Batches of messages, and on an even list all. |

**One rule for all entries was built first,** in the commit "Have a quorum confirm every entry's content before it is logged". It deleted the relay's fences and two of FE1's rules, and passed the four tests.
But on an odd list it guarantees nothing, and its round trips add up. These are 18 joins among nine idle relays in the simulator, in three regions, from the request until the adder enters the epoch.

| | Least, ms | Median | Most |
|---|---|---|---|
| Before | 249 | 635 | 693 |
| Every entry waits | 416 | 864 | 924 |

A join logs three entries in series: the Claim, the marks of its attested Lookup, and the commit. Each takes 70 to 80 ms longer. A Lookup by handle logs nothing, and took 22 ms either way.
`commits_that_are_late_whatever_the_load_do_not_shut_the_window` also failed, at 7.2 s for 7, as did eleven of the cluster's tests. Most of those rest on a scene's timing or seed, and not all were traced.

**A race that this widened.** A new node said that it served while the voters were still joint, when the loss of the old nodes would stop the shard. A test of R3 met that, so the node now waits for the last step.

**Cost.** An even list pays those round trips, and one more for each step of a change of voters. A question about entries grows by about 13 bytes, and its answer by 10. The peers' protocol is version 18.
An entry that needs no quorum no longer passes batches that wait for one, so an attested Lookup's marks may wait on a busy odd list too.
[Collectors](a-collector-saves-the-second-round-trip.md) have since taken these round trips back.
