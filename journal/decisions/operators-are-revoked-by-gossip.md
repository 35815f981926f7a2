# Revocations of operators are signed by the authority, and gossiped

**The problem.** An operator's certificate lasted five years, was copied to every operator's machine, and can strike off nodes. Nothing could end one. `renew` made that worse: it overwrote the old one, which stayed valid, and kept no record of it.

Only the chosen options were built. The others were weighed on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| Who revokes? | The authority's key | With an operator's, the thief would revoke first |
| What is named? | A hash of the public key, or all that were issued before a time | A hash of the certificate: its holder can negate the ECDSA signature, and have another. An allow-list: `renew` must work with no cluster, and an old disk would bring back an old list |
| Where is it kept? | A grow-only set on each node, sent to every peer each second | An entry in a log, which was our first plan |
| How is a lock-out prevented? | The command first gives its own folder a certificate that will outlast it, and refuses a date if its clock is a minute from the cluster's | Refusing to revoke the last one: relays cannot know which exist |

**Why not the log.** A log needs a majority, and a thief can take that away. And the most dangerous orders, `declare-dead` and `resume`, are for nodes that have no log to go by.
Revocations never conflict, so they need no order. The set also changes no stored format, and outlasts a rollback of every data disk, as one copy is beside the node's key.

**A node that starts** may have missed one. It answers no operator until it has heard the set from every live peer and from a majority, or two seconds have passed. It cannot wait for ever, or nobody could tell it that the others are dead.

**Costs.** One small frame a second to each peer, and one more visit to the node's thread for each order. That visit follows the request's last byte, and a connection carries one request, so none needs closing.
