# A device that wastes a turn sits out for a while

## The problem

A lease bounds what one turn can cost, but not how often. Reading the first scheduler for ways to abuse it
showed three faults. None had appeared in a run.

- Removals went to the nearest asker. A near device that asked again as each lease ran out would get every
  one of them, and a removal would wait until the group was halted, and beyond.
- A phone that needs a second to answer would lose every turn in a busy group, for ever.
- A holder that left a crowd's proposals out sent each of them to a turn of its own: 50 s for 300.

## The choice

The leader cannot tell slow from spiteful, so one rule covers both. A turn that lapses, is given back, or
yields a refused commit puts its holder on the bench for 1 s, then 4 s, then 16 s. There it gets only turns
that nobody else wants, and anybody's request ends them at once. Its next proper lease is twice as long,
and then four times, though a removal waits only for the usual length. One good commit clears the record.

A crowd that was left out is folded once more by somebody else, and the holder is benched.

We rejected on paper a ban, which starves the slow phone, and longer leases for all, which every removal
would pay for. `sequencer/tests/rules/turns.rs` plays each kind of holder.

## What is left

A persistent hog costs the others one stretched lease, about 1.6 s, in every 18. Six members who ask together
and then stay silent hold each epoch for one collection: 750 ms, or 250 ms if a removal is waiting. Devices
that stall together cost a lease each. In every case the remedy is to remove them.
