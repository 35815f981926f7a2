# The baseline is the first commit that worked, untuned

**The problem.** Later gains need something to be measured against, and a baseline chosen afterwards can be
chosen to flatter them.

**The decision.** It is `dabe268`, the commit that added `hawser-load`, and so the first at which
`harbor-day.toml` could run at all. It ran with no violation. All figures were measured, once each, on a
32-core VM; [another entry](performance-up-to-0-1-0.md#the-baseline) has the table.

| Workload | Excess p99 | Deliveries per relay CPU-second | Goals |
|---|---|---|---|
| harbor-day | 41.5 ms | 30,200 | Met |
| storm | 155 ms | 9,500 | Missed: removals 1.58 s, other groups 124 ms |
| decay | 193 ms | 10,200 | Tree healed (median 26); missed: removals 1.11 s, other groups 131 ms |
| catch-up | 1.38 s | 23,000 | Missed: returning devices 82 s, and the bystanders |

`minority.toml` broke P1, P2, P4, P9 and P12 at this commit, on an overloaded machine: deliveries were
still owed after the drain.

**What we learnt about measuring.** The same commit gave harbor-day an excess p99 of 41.5 ms ahead of the
machine's other work, and 2.87 s among it. Efficiency moved the *other* way, from 30,200 to 56,800
deliveries a CPU-second, presumably because a starved relay gathers more into each write. So neither figure
means anything without the other, or without the clients' lateness. Compare commits by alternating runs on
one quiet machine, never against this page.

**A wrong guess.** We expected the first run of all the parts together to take half an hour of debugging.
It had one fault, and that in the load generator: it created groups before their members had enrolled.
