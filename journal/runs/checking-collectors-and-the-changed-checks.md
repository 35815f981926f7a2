# Checking the promises with collectors, and the checks that were changed

Somebody who wrote none of the code listed the promises afresh, and recorded what real clients sent and got back. **Nothing was lost, leaked or forked.** Six changed checks are weaker than they were.

The programs were a development build of `a286b264`, on 32 shared cores at a load of 25 to 105, so no time here is a measurement. Later commits were not run.

## What was run

Each relay had a network namespace, behind a switch that delays and drops packets. Round trips were 70, 80 and 150 ms between three regions, and 30 ms to devices.
Eight people, seven with several devices, ran `hawser --json` over both transports. They wrote in four groups and directly, attached files, added, removed, left, rotated, linked and revoked. 606 of their commands were killed.

| Relays | Settings | Faults | Commands | Acknowledged in groups | Read there | Acknowledged directly | Epochs |
|---|---|---|---|---|---|---|---|
| 3 | Default | 27 | 2,076 | 2,549 | 35,324 | 263 | 189 |
| 4 | Small snapshots and segments | 33 | 2,343 | 2,971 | 48,643 | 311 | 223 |
| 5 | Default | 12 | 1,245 | 1,368 | 20,831 | 117 | 101 |
| 6 | Default | 26 | 2,187 | 2,814 | 44,994 | 330 | 186 |
| 6 | Default | 30 | 2,304 | 2,899 | 45,947 | 298 | 215 |
| 7 | Small snapshots and segments | 23 | 2,421 | 2,989 | 46,294 | 301 | 228 |
| 8 | Default | 21 | 2,127 | 2,587 | 35,887 | 221 | 178 |
| 9 | Default, with a `run_dir` | 27 | 2,327 | 2,934 | 55,573 | 257 | 223 |
| **All** | | **199** | **17,030** | **21,111** | **333,493** | **2,098** | **1,543** |

Besides kills, pauses, cuts, lost packets, and empty and old disks, three faults were aimed at the new designs:

- **39 times** a node, chosen from the leaders, heard nothing from other regions for up to 0.5 s, so that distant voters could log what it never did. It was then paused, killed, emptied or restored, often with others.
- **14 times** the largest minority was emptied, and as many others were cut off once it served. 20 of those relays were not yet ready then.
- **11 times** every relay was killed at once, and sometimes a minority came back old or empty.

Each run ended by emptying the largest minority and losing another for good. Collectors do act here: with 200 ms between regions, `send` took 0.28 to 0.35 s, and 0.50 to 0.58 s under `f1688e7b`.

The command line never asks for gathered deliveries. So `hawser-load` also played 900 devices, half of them unwatched, on eight relays through eight faults that included a total power cut.
Of 19,327 sends, 49 were moot and the rest were acknowledged. Its own checker and `audit/check.py` both passed the 535,145 deliveries.

## The promises

| Promise | Verdict |
|---|---|
| What is acknowledged survives any minority. What is refused never appears | Held |
| One commit for each epoch, and the same secrets, in any partition | Held, over 23,690 hashes |
| A removed member reads nothing later, and no later message has older keys | Held, over 257 removals. Only `hawser-load` attacks with the old keys |
| Nothing that is written after a confirmed revocation is under that device's keys | Held, but there were only 6 |
| Every member of its epoch reads each message, once and in order, also after a whole run offline | Held |
| Relays store no plaintext | Held, by a search of disks and logs |
| Files come back whole | Held, 324 times |
| A Lookup in any region finds a confirmed enrolment or revocation | Held, in 231 creations of groups |
| A pair has one direct conversation, which both read and nobody else | Held, in 114 |
| A total power cut ends unaided | Held. Every relay was ready before the operator answered for the invitations |
| An emptied relay recovers by itself, and holds its share once it is ready | Held |
| A sleeping device is pushed to again once it has ended a connection | **Missed in simulation,** as below |
| Thirty days, 40 relays, groups of 8,000, the costs of storms and decay, changes of nodes, wrong clocks, hostile members | Not checked |

Nothing counted how often a standby connection or a commit ahead of its Ask was used. Killing a process drops no unsynced write, so only `hawser-load`'s run had true power cuts.

**The checker can fail.** It caught all eleven forgeries of a record: a message that was dropped, doubled, swapped, lost everywhere or read by an outsider; a fork; a changed file; a stale Lookup; a second conversation; and a direct message that was dropped or doubled.
Its one complaint about the real records was the recorder's own mistake, which gave two groups one name.

**A missed push.** `HAWSER_HARSH=unwatched,strict hawser-sim soak --people --direct --from 740000 --seeds 150` failed on 740028, 740031, 740066, 740110, 740142 and 740146, each for a push that never came. All six pass without `unwatched`.
In 740110 two unwatched phones reported and left 13 ms before their leader was killed. We infer that the report was lost, and that the group's one push had been spent while they were connected. The other five were not traced, and those runs stopped before their last checks.
Another 100 seeds from 741000, with `unwatched,wide,pounce,finale`, passed.

## The checks that were changed

These were read from `6eddcf09` to `9def1e9a`, and not run.

| Weaker | What now passes | Repair |
|---|---|---|
| The seating oracle's `has_left` | A person whom any earlier commit struck, although nobody asked for that, or she was added again | Require a leave by one of her phones |
| The simulator's check of refusals | `HELD` or `ROLLED_BACK` at an enrolment in a run with no cold start. Its operator then registers the invitation again | Require a cold start |
| The failover oracle's handover | One needless election in each shard that had elected, whoever wins it. Only the new scenes with a second event have this | Require that the shard passed to its intended node |
| The audit's `readiness` | A relay that serves or votes without its history, which is now the design. Nothing took those checks' place in the scene | Require the probe's acknowledgement, as `an_emptied_node_votes_and_serves_all_history_before_it_is_ready` does |
| The checker's `offline.rs` | A relay that sits on what it heard from a sender who left within 2 s of reading. This lowers the waits of changes too, and touches no verdict on loss | Compare maxima only under one checker. Its header still says that doubtful time counts |
| The overload tests of many seeds | They take 4 and 16 seeds, not 199, for bugs that were said to fail one in twenty. They are no longer expected failures | Run the rest in a soak |

| As strict, or stricter | Why |
|---|---|
| The audit's `storm` | A refusal passes only if the admin leaves in that round, and its target is then the one admin |
| K27's expected failures | The limits are the same, and must now hold on eight seeds. The price is that one bad seed keeps each "expected" |
| The checker's `availability.rs` | It judges waits that one moment offline used to excuse. It leaves out visits of under 5 s |
| FE3, SD3, N612 and N613 | Expected failures became plain tests |
| Tests of cold starts and invitations | N161, GC6 and SE1 moved to `power_cuts.rs`. R3's and GC2's now plan for growth, and the default case has scenarios of its own. SC6's went with its warning |
| `completeness.rs` | Its rule is gone. `empty_disks.rs` keeps the part about logs |
| The audit's operator, and its `--skip-wait` | It used to set `list_lifetime_s = 0`. Its wait for the end of a hold still fails a hold that a minority caused |
| The allowance for a hung thread, and the pause during an election | 0.5 s and not 3.5; sixty seeds and not one |
| Devices' tests that lose an Ask | They also lose the commit that goes ahead of it |
| Tests of `reads_pages`, of unreleased formats, and HD4's | They went or changed with their rules |

The scripts of BK5 and EE3 gave way to narrower tests, which lack a `leave` and a rolling restart.
