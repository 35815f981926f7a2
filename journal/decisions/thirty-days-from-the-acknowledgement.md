# After a long stop, what was in flight is kept for thirty days more

## The problem

Thirty days are promised from the acknowledgement, but a record's time is set before it is committed. In 2 of 15,000
simulated runs the cluster stopped for a month with a message in flight. The message was then acknowledged, and expired in
the next sweep.

## Options

- **Stamp records when they are committed.** Replicas do not agree on that instant, and members judge commits by the
  record's time.
- **Do not count any long pause in the log.** Simple, but a clock that is set forward looks the same, and then nothing
  would ever expire on time after one.
- **Let the leader say when it is in doubt.** It knows what a replica cannot: whether it had entries in flight, applied
  one hours late, or took over a log that ended hours ago.

## The choice

The last. Each entry carries that one bit. If it is set and the log's time leaps by over two hours, what was logged in the
two hours before the leap, and all since, is kept for thirty days from the leap. The bit is in the same entry as the leap,
so no sweep can come between. It costs a little disk after a long outage, and nothing otherwise.

The bit later became a time: how late the entries before may have been committed. A record can be in flight through two stops in a
row, so those are joined, and a bit could not tell a second stop from a quiet spell after the first.

Our first answer was that a stop cannot be told from a leap, so nothing could be done. That is true of the log, but not of
its leader.
