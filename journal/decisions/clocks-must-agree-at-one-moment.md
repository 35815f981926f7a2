# A time is believed only if a majority of clocks showed it at one moment

## The problem

A log's time never goes back, so one leap ahead expires history for good. Nodes took the median of the clocks that they had
heard in the last 2.4 s. That failed in two ways, though only a minority of clocks was wrong at any instant:

- **Clocks that go wrong in turn.** A third node holds the first one's old reading and the second one's new one. The simulator
  found this with 96 ms between them, and was then made to avoid the case.
- **A minority of all, but a majority of those heard.** Of five nodes, two are down and two are wrong.

## Options

We built only the last.

- **Limit how fast the time may advance.** After a month's stop the logs would be behind for a long while, and certificates and key
  packages would be judged by a wrong time.
- **Keep a clock that was just set out of the vote for some seconds.** It is simple, but rests on a timer. A true leap, as when
  suspended machines resume, would also be followed only after that wait, and all that was logged meanwhile would be misdated.
- **Prove that the readings overlap.** A beacon says how long its clock has run steadily. It was made after the stamp that it
  echoes, and before it arrived, which bounds that span on the receiver's own monotonic clock.

## The choice

The agreed time is the latest that a majority of *all voters* showed at one moment
([`clock.rs`](../../crates/cluster/src/clock.rs)). One of those clocks was sound, so the time is not ahead. With no such majority the
last agreed time ran on, until [that proved unsafe](agreed-time-is-not-extrapolated.md). A node neither begins to lead nor takes its first devices until it has one.

It costs two numbers in each beacon. With a bare majority alive, the slowest clock among them wins. The logs' own time is still a
floor under that, so we thought that things might expire late, but not early. [That was wrong](doubted-time-is-logged.md).

## What went wrong

A leap by all clocks now takes a round of beacons to prove. In 1 of 3,000 simulated runs a commit was acknowledged in that moment,
under the old date, and expired a second later. So while any clock is far ahead, or a node's own has just been set, its leaders
treat a leap as [a stop](thirty-days-from-the-acknowledgement.md), and keep what they have just acknowledged. One clock that stays
far ahead makes every leap count as a stop, which costs only disk.

A new cluster's logs have no time to be a floor. In 1 of 100,000 runs one node of three died at once and another's clock was eleven years slow,
so key packages were made that had expired when it was mended. The first entry now waits until a majority of clocks are within a minute of each other.

A clock is read when its node wakes. One that is put right and goes wrong again by the same amount, between two readings,
passes for steady. That can now last half a second at most.
