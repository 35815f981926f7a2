# The soak, the mutants, the fuzzers and the eased tests at 0.2.0

Replication, the threads, the reader and membership had been replaced since these last ran. Whoever ran them wrote none of that.

No run lost anything or gave a wrong answer. The machine was shared, at a load of 30 to 300, so the parts of each `make` target were run one by one.

## The soak

| Build | Simulator | Seeds | From | Failed |
|---|---|---|---|---|
| `414cbc76` | The whole system | 10,000 | 2329940409989 | 3 |
| | `--crowd` | 150 | 62581597124726 | 0 |
| | `--small-disks` | 300 | 181848221853505 | 0 |
| | `--hostile` | 600 | 78592141842875 | 0 |
| `0f33286a` | `--hostile` | 2,000 | 0 | 0 |
| | `HAWSER_HARSH=wide,replace,calloff,tiny,lasting,pounce,finale` | 1,000 | 43689017034204 | 0 |
| | `witness,members,replace,calloff,churn,people,strict` | 600 | 41769138273109 | 0 |
| | `lead,churn` | 600 | 134022084771965 | 0 |
| | `behind,phones` | 600 | 87087261708068 | 0 |
| | The log's, each seed in three ways | 400 | 1799431391000000 | 0 |
| `9091493b` | The archive's | 1,000 | 1799432098000000 | 0 |
| | The log's, each seed in three ways | 3,250 | The same | 0 |
| `00aebb03` | The whole system | 10,000 | Fresh | 0 |

Seed 2329940411894 was traced to [N610](../bugs/n610-a-quick-member-hid-the-slow-ones.md). In 2329940415059 and 2329940417334 too a leave waited while a member was online, and we infer the same cause.

## The mutants

Every patch still applied. But `padded-removals` was first caught by seed 1645, and only for a phone's quota. Filling a frame takes over thirty devices that all send at once, faster than any attacker's rate allowed.
A quarter of the members with 36 devices now play that attack, and 5 of the first 200 seeds catch the mutant. The script stops at the first hundred seeds that catch one.

At `cc656914` all 2,000 seeds of the control passed. That does not mend [N148](../bugs/n148-a-backlog-delays-the-first-change.md), which no seed met. `make mutants` was stopped for lack of time after two patches, and the others were applied by hand to `57ed905b`.

| Patch | First caught by seed |
|---|---|
| `padded-removals` | 9 |
| `unbounded-strangers` | 23 |
| `unchecked-proposals` | 183 |
| `unpaced-commits` | 457 |

## The fuzzers

| New input | Before | Now |
|---|---|---|
| QUIC's framing, packed notices, peers' messages and datagrams | `requests`, `notices`, `nodes` | The same |
| Rosters | `notices`, with no seed | `lists`, with lists of people and typed handles |
| Recovery codes, clerks' keys | Only through Base64, and locked links not at all | `codes`, which also uses what it has read |
| Rolls | None | `rolls` |
| Push subscriptions | Only the endpoint | `requests` also checks them and encrypts to them |
| The directory's backup | `orders` decoded a page, with no seed | `backups`, with the file's framing |

All sixteen ran for 300 s each at `41689f75`, which gave each 115 to 296 s of a processor ([the counts](../../SECURITY.md#fuzzing)), and found nothing.
Nor did 60 s more at `7afcdf5a`, of which each got 11 to 31.
`gate` and `histories` were built with comparisons traced, unlike in `make fuzz`. Peers' messages are decoded but not acted on, and QUIC's own packets are left to its library.

## The tests that had been eased

| Test | How it was eased | Now |
|---|---|---|
| Goodput at three and ten times the links' capacity | One seed, not 19 | It passed by its seed. It is an expected failure over many, [N613](../bugs/n613-overload-misses-its-goals-with-some-seeds.md). |
| A flood waits behind others | A load of 0.45, not 0.6 | The capacity had been corrected upward, so 0.45 is more messages than before. But 0.6 of it fails 2 seeds of 19, which is N613 too. |
| Placement comes to rest | 45 s, not 20 | An expected failure at 20 s, [N612](../bugs/n612-late-relays-even-out-slowly.md). |
| A snapshot of over 1 GiB | It bypassed the lane | **Restored,** and it passes. Each part is encoded, cut into frames and decoded. |
| A thin way out | It no longer checked that the region could not catch up | **Restored.** The premise holds, and it still fails on [N511](../bugs/n511-votes-returned-slowly-on-thin-links.md). |
| A thin way in | It became an expected failure | It is as strict as it was. Its link still carries 70% of what must cross, which is now one copy and not three. One cause [is fixed](../bugs/n611-a-late-answer-doubled-every-fetch.md), and it still fails on [N470](../bugs/n470-a-shards-catch-up-is-starved.md). |
| Catching up writes once for many records | 16 writes, not 12 | The old limit was wrong once commits [had to be saved first](../bugs/n244-messages-outran-the-first-page-of-commits.md). **Replaced:** at most 4 writes that hold a page of commits, and 12 others. |
| One person's unanswered messages, in `hoards.rs` | It no longer expected that person to be refused | The gateway's window is gone, so that was wrong. **Replaced:** none of that person's messages is refused there. `when_memory_is_short_whoever_has_most_loses_their_latest_and_is_told` checks the limit that took its place. |

The lighter forms stay as plain tests beside the expected failures. Nobody else has checked the two replacements.
