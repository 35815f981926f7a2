# A gateway works in rounds: all live traffic, then a share for whatever can wait

## The problem

One thread serves thousands of sockets. A 300 KB commit to 400 of them is 120 MB of TLS, and a wave
of reconnections costs several signature checks each. Served in order of arrival, either would hold
up every small message behind it.

## The choice

Sessions wait in three lanes: *live* (under 12 KB to send), *bulk* and *backlog*. Input is split
likewise, into a device's first 8 KB, the rest, and strangers' handshakes. A round serves all that
is live, and gives each other queue 0.4 ms or a quarter of the live work's time, whichever is more;
bulk writes get twice that, since a group's next messages wait behind its commit. A fixed share was
the first version, but it would shrink to 2% of a 20 ms round, just when it is needed.

An async runtime was not tried: its tasks are served in the order woken, and the order is the point.

## Measured, and what is not known

On `harbor-day.toml` (9 nodes, 107,000 deliveries a second), while other work kept the machine
several times oversubscribed, the relays used 2.8 cores: 1.6 in gateways, 0.8 in the node threads and
0.3 in syncing the log. That is 46,000 deliveries a CPU-second, catch-up included.

- Nearly 60% of a gateway's time is in `writev`, loopback's receiving side included. Encryption is
  about 4%, so a record layer of our own would gain little.
- A connection gets about five records a second, so gathering for a few milliseconds merges few
  writes. What gathering saves is wake-ups, of which the gateways had 21,700 a second.

Runs with 1, 2 and 4 gateways, and with 0, 1 and 4 ms of gathering, decided nothing: the other work
moved excess p99 between 32 ms and 15 s. A quiet machine [settled it later](one-wait-on-a-pulse.md): leaders now gather for
everyone, and a gateway rests only when its rounds come less than a millisecond apart.
