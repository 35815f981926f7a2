# Members share a commit's validation, and save only what changed

## The problem

A load generator holds thousands of one group's members in a process, and a storm's commit is about
270 KB. If each member validated it, 8,000 would take four minutes, and the test would measure the
generator. A phone has the opposite need: after 500 commits it should write each node once.

## Sharing

Validation needs no secrets, so it yields a value that all can share. Measured with
`cargo bench -p hawser-mls --bench crowd` (8,000 members, 200-byte credentials, one thread of a busy
VM, two runs):

| | Build | Validate, once | Each member |
|---|---|---|---|
| Rotation, 2 KB | 1.8 ms | 0.16-0.18 ms | 110 µs |
| 300 Updates, 277 KB | 160-166 ms | 30-37 ms | 111 µs |
| 2,000 Removes, 260 KB | 276-451 ms | 12-36 ms | 111-368 µs |
| A message, its signature checked once | | | 3.9 µs; 11 for a sender's first in an epoch |

The higher figures for Removes are from a run in which the machine had five threads for each core.

One step is both secret and linear: the membership tags cover the whole commit and each cited
proposal. All members have the same key for them, so the first records a one-way image of it, and
the others show that theirs matches. We do **not** share derived path secrets, though they are most
of the 110 µs: members would then agree by construction, and the test of agreement would be empty.

## Saving

We weighed a set of dirty nodes, which every member would have to keep and which a shared commit
would make linear in the commit for each. Instead a member remembers the tree that it last saved,
which is a pointer, and compares hashes when it next saves. One that never saves keeps nothing. The
two were not measured against each other.

A past epoch keeps no tree. Each epoch records the leaves that its commit changed, once for the
process, and a late message's sender is found by undoing those. So the window costs what changed in
it, on disk too.

A pending commit is about 100 bytes: the commit's hash and one leaf secret, from which the path is
derived again if it wins. (mls-rs saves 10 MB.) Its author validates it like anyone else, which
costs a second check of its proposals, and leaves one way into an epoch rather than two.
