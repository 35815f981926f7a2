# An order names its node by a random uid, and the operator's folder is only a copy

**Problem.** `certify` gave a new node the next id in the folder's `federation.toml`, and orders carried only the id. Copy the
folder, add d and e from the original, and certify x and y from the copy: `remove x` removed d, and `declare-dead y` struck off e,
which was running. The command checked by name and ordered by id. The test for it, run on the old code, saw the order accepted
and the command wait for ever for a node named y.

| Option (only the last was built) | Why not |
|---|---|
| Orders carry the name as well | Two operators who each add "the next node in the east" choose the same name too. `add` would then point the member's address at the second machine, whose certificate is just as good. |
| Random ids | An id is 16 bits of every Raft replica id, and is in every manifest. That is too few to be beyond doubt. |
| The cluster hands out ids | `certify` could not work while the cluster is down, and a node needs its id before it first connects. |
| **A random 64-bit uid beside the id** | |

The replicated list binds id, name and uid together for good; before, a removed node's id was free for another. A node turns an
order's uid into an id against its own list, and drops a pending order if a newer list gives that id to someone else. Peers
compare uids in their hello, and a data directory records its node's.

**The folder follows the cluster.** We considered refusing every command from a stale folder until a `sync`. But there is only one
right answer to what the list is, so commands take it up unasked. They stop only at a conflict, where the folder has a node of its
own under a member's id or name. Dropping that node silently would be wrong: commands are safe to repeat, and the repeat of
`remove d` would then remove the other d. `forget` drops it, and also undoes a mistyped `certify`.

## Addresses

The cluster's list could already change an address, but the one in a node's `federation.toml` overrode it, so nothing followed.
Now the list comes first, and the file's address is dialled in turn with it. That second try is what lets a cluster resume after
all of its addresses have changed, when no majority can meet to record it.

**A wrong guess.** At first the folder took every address from the cluster. After such a renumbering the first `status` would have
overwritten the working addresses with the dead ones, and cut the operator off. Now an address at which a node has just answered
is kept, and `status` warns that the list differs.

**Found under load.** A node that had moved stayed empty. A device keeps the old address as a retired entry of the same name, and a
referral found that one first and was dropped.
