# Tell late from lost by playing on, and let no one machine spoil a run

**Problem.** [Parts check each other by sums](parts-keep-books.md). When the first fault run on forty relays ended with a third of its deliveries
owed, the sums were wrong just as a fork or a loss would make them, so it proved nothing. Another run had no verdict because two parts of 64 were
late. With 960 parts, one always will be.

**Behind or lost.** Only the last option was built.

| | Why not |
|---|---|
| Each part lists its seats' cursors, and each sender its records | About 100 MB for that run, by arithmetic. And it shows that what was read is right, not that the rest still exists. |
| A second pass that leaves out the devices that are behind | The same gap, and every machine must be kept while the first merge is made. |
| **Play on past the limit, and check twice** | Chosen. The run fails at the limit as before. If the longer record balances, all that was owed was still there. |

A part cannot see the others, so it stops when each of its offline devices has visited since its online ones last saw anything.

**A lost part.** A sender knows its recipients only as a sum, so it cannot leave one part's out. But the plan says which part each founder is in,
and nearly all keep their seats. So there is one more account for each pair of parts, and the merge audits the pairs that it has.

**A slow part.** A relay refuses a group until all its members have enrolled, and checks the whole tree before it does so. One slow machine would
hold up most large groups, whose founders would upload them again and again. So each part enrols its neighbour's devices first, which took 11 s where dealing took 90.

## What a rehearsal found

`peak-faults.toml --scale 4` on nine relays, four of them destroyed, **failed**: 381,291 deliveries were owed at the limit, and 317 after 40 s more.

- **Shifts hid members from a leave.** A leaver cannot commit its own removal, and the leader looks for another member at ever longer intervals. Five
  leaves were never answered; in the two that we traced, no other member was online, and a visit of half a second was never found. Such groups now take
  no turns. The first fault run's 13 unanswered requests may have been the same.
- **Nothing balances devices among relays.** Four survivors were full. The fifth had restarted earlier and stayed nearly empty, so it served the whole
  drain, at 850,000 deliveries a second. This is the product's, and is not fixed.

By arithmetic, the old shifts could not have finished the first run either. A phone whose region is gone spends over 3 s dialling dead relays, and
held its place meanwhile: 25,600 phones, 400 at a time, need over 190 s, and had 130.

Two more faults showed on forty relays. A founder that the plan has offline was sent offline at the start even if its group was not registered yet, so the group began only in
the drain; it now finishes first. And overtime gives no answer if devices are still behind when it ends, as happened once.
