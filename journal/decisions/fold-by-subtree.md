# A crowd is folded a subtree at a time, by one of its own

## The problem

At the baseline, `storm.toml`'s rotations were in time but its removals took up to 1.58 s. The report's
list of commits showed why. The crowd was folded in five or six scattered parts, each part paid for the
blanks of all before it (223, 581, 837, 1,337, 1,222 and 1,375 encryptions), and a removal waited for
two such commits with a collection between them.

## What we tried

Single runs of `storm.toml`, cut to 70 or 75 s, on a 32-core VM that was busy with other work.

| | Commit | Removal p99 | Rotation p99 | Uploads | Dearest path | Other groups' excess p99 |
|---|---|---|---|---|---|---|
| Fold whoever is waiting | `95d9074` | 1.37 s | 5.4 s | 1.83 | 2,338 | 151 ms |
| Let the crowd gather, and fold it once | `b623f5a` | 1.67 s | 3.1 s | 1.00 | 2,404 | 297 ms |
| By subtree, with the faster KEM | `40cb19b` | 0.89 s | 3.7 s | 1.20 | 1,456 | 81 ms |
| The same, with [a fairer generator](throngs-wait.md) | `443d9d0` | 1.03 s | 3.0 s | 1.10 | 1,985 | 43 ms |

**One fold** was our first guess, since it has the fewest dear paths. But that one commit was 280 to
360 KB and took over a second, and a removal that just missed it then needed a path nearly as dear.

**By subtree.** Updates blank only the paths above them. So the leader collects from the largest subtree
with at most 100 waiters, and gives the turn to one of them, whose path gives that subtree a new root.
The next fold pays one encryption for it. Four folds in a healthy tree cost about 400 encryptions each,
and leave it as the first repairs would have. Removals elsewhere blank those new roots again, and repair
stops short of a full tree, which is why later storms are dearer.

The third row mixes two changes, and we did not measure them apart. The other is **the KEM**. The
`hpke` crate's portable X25519 made a 3,000-encryption path the largest part of a removal's wait in
`decay.toml`. Its KEM is now ours, on AWS-LC's X25519, and a test holds it to the crate's own byte for byte.

## Removals among folds

- A removal that has already waited for one fold goes next, alone. Then a fold goes, so neither starves.
- Its holder is whoever should be quickest: the cheapest path, counting distance.
- Removals are spaced by 200 ms, so that distant senders get a word in. After the 1.03 s above, one that
  has been held up may skip a spacing, but never two in a row.

## Repair waits for the damage to end

A batch of 250 scattered removals blanks the top seven levels, and so undoes any repair before it. Repair
now waits for 3 s without such a commit, or for 20 s at most. In `decay.toml` it cost each member 1.3 MB
at the baseline, and 0.76 MB after.

## Where it ends

With 1,000 rotations in a second and 30 removals in six, led from the most remote region (seed 77),
rotation wait p99 was 7.7 s and removal wait p99 1.13 s. Epochs are the limit: collections cannot
overlap, because a proposal is signed for its epoch.

Part of that was ours. A fold took a third of those still waiting, so folds shrank just as removals made their paths dear: a storm ended with
commits of 2,500 encryptions that served a few dozen each. A fold now takes a third of the crowd at its largest, which changes nothing for 300.

| Two storms of 1,000, at load averages of 130 to 250 | Rotation p99 | Removal p99 | Dearest path |
|---|---|---|---|
| A third of what is left (`2c736f6`), one run | 8.2 s | 1.26 s | 3,445 |
| A third of the peak, two runs | 5.3 and 4.4 s | 1.57 and 1.37 s | 4,293 and 4,159 |

It is a trade: a removal may wait behind a larger fold, and misses its goal of 1 s either way. We took 3 s off a thousand rotations for 0.1 to 0.3 s
on the slowest of 71 removals.
