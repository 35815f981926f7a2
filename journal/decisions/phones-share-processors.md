# Phones run on event loops, and are lent out for long work

**The problem.** `harbor-day.toml` needs 50,000 real connections, a process may hold 20,000 descriptors, and
sends must be under 10 ms late at p99. Meanwhile one commit in the largest group makes 3,200 phones work at
the same instant, and a join or a catch-up takes one phone tens of milliseconds. Real phones have a
processor each, so any queueing between ours is error in the result.

**The decision.** The alternatives were weighed but not built.

- **As few child processes as descriptors allow** (four here), because phones share trees only within one.
  Each derives the same groups from one secret, so no keys travel. That is also all that `--part` needs, so
  one machine and a thousand run the same code, and differ only in who gives the cues.
- **`mio` and a `timerfd`, not `tokio`**, whose timers round up to a millisecond. A delivery crosses four or
  five simulated links, against an excess of 14 ms.
- **A phone is a value that moves.** Its loop guesses the cost of its input from the frame. Brief work runs on
  the loop, a commit goes to a pool, and a catch-up to a pool that yields to everything.
- **The drain ends by the phones' own cursors**, which is cheap, and the checker judges afterwards. If the two
  disagree, the run fails; it cannot pass wrongly.

**Measured** at the baseline on a shared 32-core VM: harbor-day's set-up took 16 s, the phones 6.7 GB and 6.2
cores, and lateness p99 was 4.2 ms.

**A wrong guess.** We took lateness for the measure of the generator's health. But sends go first on a loop,
so they stay punctual while deliveries queue. We added *frame lag*, the time that a frame waits for a
processor, and its p99 was 23 ms in a run whose excess p99 was 41.5 ms. In `catch-up.toml` it was 6.7 s.

**The proxies** between relays are the same kind of loop. With 1,560 links, each carrying a frame every 10 ms,
they added 0.8 ms at the median and 5.8 ms at p99 beyond the set delay, on a machine so busy that direct
sockets had a p99 of 2.6 ms. We had hoped for well under a millisecond. A sender's 39 frames were all queueing
on one thread, so routes are now dealt round the threads. That gave 0.2 ms at the median, and 3.6 and 5.5 ms
at p99 in two runs (direct: 1.4 and 0.7 ms). The tail has not been measured on a quiet machine.

**Deep backlogs yield to everything.** A backlog's work was due 15 s after its phone returned, so on a machine that could not keep up, every old backlog went before any other long work.
In [a worst morning](../runs/the-worst-morning-on-many-machines.md), phones that had never left waited behind them, and sent up to 190 s late. That made the p99 of every other machine too.
After 10,000 messages a backlog now goes to a third pool, at the lowest priority. A machine that is too small then shows in its own backlogs.
