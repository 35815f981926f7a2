# Goodput dips as a backlog thins out

Bug: YQ1

Found by: `at_three_and_ten_times_what_the_links_carry_goodput_never_dips_whatever_the_seed`, when [pings](../decisions/only-an-answer-shows-that-a-link-works.md) changed the simulator's draws.

**How it showed.** Seed 5 of `hawser-sim overload links 10 --seconds 5` had 84% for two seconds, where the goal is 85%. The pings were not the cause: seeds 2 to 21 gave 84 to 106% with them, and 75 to 107% before.

**Cause.** The dips came after 28 s, when the light senders had finished. Two of the three leaders then had no message queued, while thousands waited on the phones.
One wait in a leader's queue cut a sender's flight to 8 messages, however large it had been. Some 25 senders of 8 each cannot fill a shard. They then grew back together, overshot, and were cut again.

**Fix.** Such a wait halves a flight, to between 8 and 32 messages.

| Change | Least goodput, %, over seeds 2 to 13 | Others' p99 beside a flood, s, over seeds 1 to 16 |
|---|---|---|
| None | 84 to 106 | 0.78 to 1.75 |
| An overdue record halves the flight, and does not cut it to 8 | 87 to 105 | |
| A wait in the queue halves it | 99 to 108 | 0.96 to 1.44, and on a later build once 3.2 |
| Both | 93 to 108 | |
| **A wait in the queue halves it, to 32 at most** | Over 85 with the tests' seeds, 1 to 5. The others were not run | 0.82 to 1.40 |

We first kept plain halving, and the flood's test then failed with that 3.2 s, which was not traced.

**Cost.** Beside a flood, the median seed's p99 rose from 0.84 to 1.02 s.

**Tests.** That test, with its seeds and limit, and `a_wait_in_the_leaders_queue_halves_a_large_flight`.
