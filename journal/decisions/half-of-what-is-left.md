# What is scarce is shared by giving each taker half of what is left

## The problem

Three things could be used up by one party: a node's sockets, by connections that never say Hello; a device's one-time key
packages; and the disks. All were found by reading. The options below were weighed, and only the chosen ones built.

## Sockets and packages

| | Against it |
|---|---|
| A fixed number for each address | A port, or a carrier's NAT, is one address with thousands of phones. Any number is too low for that, or useless. |
| A rate of claims for each person | A phone that is offline does not restock, so any rate drains it in the end. |
| Equal shares under pressure | It must evict, and so needs a list of who came when. |
| **Take one more only while holding fewer than are free** | A flood still crowds those behind its own address. |

The last is how switches share their buffers. One taker gets half, the next a quarter, and a newcomer gets in while anything is
left. It needs no tuning and no clock. Only connections that are not yet greeted count, so an address may have any number of
devices, and 8,192 arriving at one node at once. Packages are counted by the person and by the batch, in the log. A person past
their share gets the last resort, so nothing is refused. Sixteen packages take five people to drain.

## Disks

| | Against it |
|---|---|
| A quota for each group, or each seat | One member could use up a group's, and a person can have 4,096 seats. |
| A meter in the gateway or the leader | Multiply it by 160 gateways or 40 leaders, and a reconnection or an election renews it. |
| **Every node keeps every person's account as it applies the logs** | A restart has to get the accounts back from somewhere. |

Every node sees every record anyway, so the account is the whole cluster's for no messages. Looking up the sender's person for each
message on each node would cost too much, so a message counts as 1 KiB, and every 32nd pays for the run. Only larger ones are
looked up singly. Nobody's name is needed to admit a request unless someone is over. The bound is loose, 62 GiB a person in
thirty days, as it is there to stop a flood and must not touch a busy dispatcher.

At first a restart forgot the accounts. They cannot be a shard's state, as they are sums over all shards, and a file of their own
would be lost with a disk. So every snapshot ends with the debts of more than an hour's allowance, and a node takes the largest that it
finds for each person. Whoever floods a shard brings on its snapshots, so their debt is always noted. Earlier releases pass over that ending.

A group that everyone had left kept its last seats, and had its tree stored afresh each month, for ever. It now gives both up
thirty days after its end. Its id stays, as the archive's streams cannot begin again.
