# In the load generator, a great group's records wait for everything else

## The problem

In `storm.toml` the other groups' excess p99 was 124 to 297 ms, and the generator's own lateness 33 to 100 ms.
One fold puts some 100 KB on each of 3,200 sockets, and then needs 3,200 phones' processors. Real phones would
do that at once. Ours queued, and a small message for any of them queued too.

## The choice

Any order of work can only make a simulated phone later than a real one, so we choose the order that adds least.

- An event loop first reads 8 KB from each ready socket, and the rest in slices between its other work, 128 KB
  to a system call where TLS had taken 4.
- Commits of groups of 2,000 or more go to the threads that yield. If a phone that is queued there gets something
  else to do, it is recalled and goes to the front, with the commit still ahead of the new work. So does a phone
  whose user is waiting for something.

No work is skipped, and each phone handles its input in the order in which it came.

## Measured

One run each of `storm.toml`, cut to 75 s, before and after `3ed817e`:

| | Before | After |
|---|---|---|
| Lateness p99 | 26 ms | 7.5 ms |
| Other groups' excess p99 | 81 ms | 43 ms |
| The great group's delivery wait p99 | 301 ms | 272 ms |

This gain is the measuring tool's, and says nothing new of the relay. We had expected to have to change the
gateway's lane for large records as well, and did not.

## Backlogs go in order of return

`catch-up.toml` asks for about 200 CPU-seconds of its phones in ten seconds. When the machine could not give
that, they took turns, and all were late: a median of 8.1 s. Over one in a hundred then went offline before
finishing, which made p99 76 s. Since `333e386` the earliest to return goes first. The next run had 4.3 s and 6.6 s,
but it also had a newer relay and other neighbours on the machine, so not all of that is this change's.
