# Audits and soaks, up to release 0.1.0

[docs/reliability.md](../../docs/reliability.md) says what each of these checks does. These are their runs, by commit.

## The audit

| Commit | Runs | Acknowledged | Decrypted | Commits | Removals | Broken |
|---|---|---|---|---|---|---|
| **ac9ede7** | All twenty, seed 45233737 | 92,575 | 3,387,886 | 10,635 | 4,026 | 0 |
| 0f128fd | All twenty, seed 816718913 | 96,693 | 3,610,633 | 10,203 | 3,991 | 0 |
| 0f128fd | `failover`, beside them, seed 813683727 | 119,251 | 9,318,559 | 4,077 | 829 | 0 |
| 3dc4cb2 | All twenty, seed 540080210 | 95,605 | 3,500,002 | 10,640 | 4,084 | 0 |
| 3dc4cb2 | All twenty, seed 438236707 again | 94,037 | 3,478,927 | 10,558 | 4,118 | 0 |
| 3dc4cb2 | On twelve VMs: the load, seed 596611776 | 91,721 | 3,797,681 | 6,181 | 1,869 | 0 |
| 3dc4cb2 | On twelve VMs: the people, with 600 files saved and 120 seats restored | 5,329 | 40,070 | 350 | 52 | 0 |
| 3ef5fd6 | All twenty, seed 438236707 | 95,570 | 3,479,201 | 10,775 | 4,112 | **2** |
| 3ef5fd6 | On twelve VMs: the load, seed 336581842 | 91,455 | 3,885,675 | 6,027 | 1,783 | 0 |
| 3ef5fd6 | On twelve VMs: the people, with 758 files saved and 202 seats restored | 7,904 | 55,439 | 481 | 67 | 0 |
| 2c3d565 | Nineteen, seed 869502816 | 87,198 | 3,367,805 | 8,909 | 3,967 | **3** |
| 16bbf12 | All fifteen, seed 380383630 | 86,223 | 3,400,650 | 8,332 | 3,339 | 0 |
| 7361be4 | All fifteen, seed 874264358 | 87,919 | 3,497,746 | 8,553 | 3,270 | 0 |
| 32a5c77 | All fifteen, seed 524637647 | 86,526 | 3,429,015 | 8,546 | 3,294 | 0 |
| 86b30a4 | All fifteen, seed 3509837 | 83,303 | 3,268,968 | 8,215 | 3,221 | 0 |
| 86b30a4 | All fifteen, seed 950707417 | 83,057 | 3,307,661 | 7,735 | 3,270 | 0 |
| 86b30a4 | On twelve VMs: the load, seed 1811312697 | 90,696 | 3,711,126 | 6,046 | 1,797 | 0 |
| 86b30a4 | On twelve VMs: the people, with 108 files saved and 10 restores | 757 | 7,423 | 44 | 4 | 0 |

Beside the audit on `ac9ede7`, `failover` (seed 621881733) stalled for at most 2.2 s and `flapping` (968481670) for 2.8 s, and every promise held. One leave took 125 s, which we did not trace.

**The run on VMs was not repeated after the last two fixes.** `ac9ede7` has a node that failed twice wait longer to lead, and `0f128fd` changes [when a replica may put off a write or an answer](../decisions/few-leaders-and-a-short-pulse.md#a-bug-that-only-sparse-traffic-showed).
Its two rows are single runs on one machine, without link-time optimisation, at a load average that reached at least 275. Both checkers passed `failover`. Its stalls were
1.2 to 2.3 s, and its worst delivery took 44 s. In `crowd`, a rotation took 1.4 uploads, and at worst 10.9 s.

**Twice the command line called a message refused, and it was delivered.** Neither lost or doubled anything, but a script that believed it
would have sent again. Both were races in old code, which earlier seeds had missed. `parting` now provokes both.

| On | What | Fixed |
|---|---|---|
| `2c3d565`, in `revocation` | A device was revoked with three messages in flight, and could no longer learn their fate. | `fe03e10`: exit code 8 says that the outcome is unknown |
| `3ef5fd6`, in `resize` | The first of three lines failed with its sender's seat. `send` stopped there, and the other two went under a new seat. | `3dc4cb2`: it reports each line |

In `crowd` on `3dc4cb2`, the costliest commit had 988 encryptions, and the median came back to 19. A rotation took 1.1 uploads, and at worst
4.6 s. On `2c3d565`, at a load average of about 300, that was 1.7 and 27.5 s; another run at such a load, with phones 4 s late, failed P13. In `expiry` the archives fell to about a seventh.

Three workloads were played once each on `3ef5fd6`, whose relay is that of `3dc4cb2`, at load averages of 35 to 55. Both checkers passed each.

| Workload | Seed | Result | Worst delivery |
|---|---|---|---|
| `failover` | 443648524 | Stalls of 1.2 to 2.2 s | 73 s, or 20 s between devices that stayed online |
| `minority` | 825261092 | A stall of 3.1 s | 65 s, or 23 s likewise |
| `storm` | 1065277867 | Removals took at most 0.72 s, and rotations 3.2 s and 1.03 uploads. Other groups' excess was 44 ms at p99. | 0.4 s |

**The VMs** were [nine relays and three for devices](../../audit/README.md#on-several-machines), two cores each, with round trips of 70, 80 and
150 ms. Over 290 s, 5,000 devices met real power cuts to one relay, to three and twice to all, once just after an emptied node had started; a region's
relays cut off for 18 s; a one-way cut; a three-way split; two pauses; four clocks set 40 days ahead; and a machine destroyed and replaced. Two seconds
into the drain, four were destroyed for good, and both rebuilt nodes were among those left. Their five disks held no plaintext. On `3ef5fd6` the last pause fell
in the drain, and the four went 41 s into it, which shows less. The run on `86b30a4` had fewer faults, and its people's record covers only a minute.

Deliveries there waited 152 ms at the median, 8.1 s at p99 and 208 s at worst; on `3ef5fd6`, 151 ms, 7.6 s and 258 s. We held every wait of over 10 s against the plan.
**Between members that stayed online, the longest was 20 s,** which is a quiet listener's ping. The longer ones include someone's absence:

- The 208 s was sent as all power failed. Its sender went offline 5.5 s later, before the relays were back, and returned after 135 s. Its reader had left by then.
- The 258 s was acknowledged in 0.1 s, as three relays lost power. Its reader, on one of them we infer, went offline 6.6 s later, for 248 s.
- One joiner's sends waited 95 s. Its adder had asked during the three-way split, and left as that ended. [That limit is known](../decisions/additions-outlast-their-askers.md#what-remains).

**One earlier run lost history.** On `2f012bd`, with seed 537616570, `blackbox` emptied or rolled back two disks of
five, waited only for `/readyz` and 2 s more, and destroyed two others. The first two had rebuilt a third of their fragments, so
history was lost, and the device that needed it waited and skipped nothing. A node then voted and served
before its fragments were rebuilt. We first changed the guide and the test to wait for longer, which was wrong, and then
[changed the system](../decisions/ready-means-repaired.md). Every scene now waits only for `/readyz`, and strikes at once. With that seed, `blackbox`
loses history on `6dcc5b5` and holds since `bd6b496`.

Three audits of earlier commits (7352910, 169b4ad and 8ca6ec9), with six runs each, all held. So did `failover` and `minority` beside
8ca6ec9, but **`minority` stalled for 8.0 s, which misses its goal of 5 s**; [the journal](../decisions/suspect-early-switch-late.md) has the likely cause.

Three scenes were shown to fail on `6dcc5b5`, before their fixes. In `quota`, 60 more messages got in. In `readiness`, a relay without its share was ready, served and voted.
In `additions`, nobody was added for the askers that were killed. In one run of `upkeep`, 3.5 MB in flight got past a quota of 3.1.

## The log

The last soak ran 4,000 seeds without a failure:

| Faults | | Recoveries, counted on each disk | |
|---|---|---|---|
| Kills and power cuts | 16,348 | Cold starts and foundings | 136,472 |
| Crashes at a write | 7,346 | Swaps of voters | 204,127 |
| Power cuts to all | 8,050 | Logs replaced by a snapshot | 10,158 |
| Disks emptied, and rolled back | 3,165 and 2,500 | Logs cut back by a new leader | 1,182 |
| Freezes, partitions and bad links | 32,174 | | |
| Slow and failing disks | 15,967 | | |
| Changes to the list of nodes | 9,157 | | |

## The whole system

**On `16bbf12`, 100,000 fresh seeds all passed,** from 73391000000. So did 2,000 crowds. That does not show that nothing is left: the two
long soaks just before it each failed about once in 30,000, for five causes in all. None forked a log or lost stored history. All five are fixed.

| Later soaks | Seeds | Crowds | Failed |
|---|---|---|---|
| `6dcc5b5` | 24,000 | 1,400 | 1: a [cold start waited for ever](../decisions/simulate-the-whole-system.md#the-latest-from-fresh-seeds), for a removed node that an emptied one would not link to (55610871101609). It is fixed. |
| `2c736f6` | 15,000 | 1,000 | 0 |
| `2bb84ee` | 18,000 | 1,200 | 0 |
| `26f7214` | 12,000 | 800 | 0 |
| `28cab99` | 9,000 | 800 | 0 |
| `3ef5fd6` | 100,000 | 2,000 | 0 |
| `0f128fd` | 50,000 | 1,000 | 0 |
| `ac9ede7` | 20,000 | | 0 |
| `88f2c6b` | 10,000 | | 2. Soaks with `--small-disks` also lost history, which was [R1](../README.md#bugs). |
| `6e1e9d0` | 10,000 | 500 | 0, and none of 1,000 with `--small-disks` or of 2,000 with `--hostile` |
| `77fef329` | 3,000 | 100 | 0, and none of 300 with `--small-disks` or of 400 with `HAWSER_HARSH=wide,replace,calloff`. One of 600 with `--hostile` did, which is [N198](../bugs/n198-a-strangers-devices-overtook-a-rejoin.md). |

| Soak | Promise | What | Seed |
|---|---|---|---|
| 3 of 100,000 on `86b30a4` | P3 | A false alarm about an old Removal. A device's request from an earlier seat could also be carried out, after it was called moot | 26953011434 |
| | P14 | An addition was refused for its key package's lifetime, just after the time leapt | 26953062983 |
| | P12 | A shard had no leader for good, with every node up. Its cold start waited for a node that had been removed | 26953094186 |
| 3 of 88,929 on `7361be4` | P11 | A device had dropped the secret of a key package that the relay still handed out, so a new Welcome gave it a gap | 58204004562 |
| | P12 | Nobody was found to commit a leave, twice | 58204024402, 58204066026 |

The first 50,000 covered:

| Faults | | Work and recoveries | |
|---|---|---|---|
| Kills, power cuts and handovers | 130,095 | Messages acknowledged | 6,195,369 |
| Power cuts to all | 42,074 | Messages decrypted | 10,198,078 |
| Pauses | 40,817 | Files fetched | 323,538 |
| Disks emptied, and rolled back | 18,761 and 34,352 | Commits | 554,826 |
| Nodes lost for good | 18,146 | Devices rejoining after a gap | 465 |
| Flipped bits | 17,734 | Logs trimmed | 3,192,143 |
| Partitions, one-way cuts, flapping, bad links | 178,953 | Logs replaced by a peer's snapshot | 84,161 |
| Slow, broken and full disks; slow jobs | 185,536 | Logs cut back by a new leader | 7,364 |
| Wrong clocks, and jumps of time | 26,450 and 36,161 | Changes of voters, on each disk | 1,128,088 |
| Clocks' errors passed to another node | 8,780 | Cold starts released by declaring the dead | 9,010 |
| Nodes added, and retired | 12,119 and 9,941 | Segments repaired | 307,559 |
| Phone crashes | 46,561 | Segments coded afresh | 91,435 |
| Phone links reset, silent or slow | 137,201 | Reads that had to be decoded | 101,601 |
| Faults that struck at a chosen step | 82,327 | Damaged fragments found | 10,785 |
| Minorities lost while sealing, and trimming | 489 and 464 | Runs with 13 to 40 nodes | 503 |
| ... while repairing, and changing voters | 255 and 276 | Joins, and times that a user had to confirm | 311,009 and 2,132 |

On `c43c1a5`, 19 of 120,120 seeds and 1 of 4,620 crowds had work left after 90 s, mostly a file that came a slice at a time. In one,
a returning device took 12 s or more for each seat (818300700), which is [fixed](../decisions/streams-are-trees-in-the-archive.md#when-fetches-have-to-queue). On `5231220`, 1 of
100,000 failed, as a slow clock dated a new cluster while one node of three was dead. That is fixed.

Of 15,000 seeds on `821ffe6`, 7 failed; of 102,000 on `7c99903`, 31; and of 100,000 on `8ca6ec9`, 11. None
forked a log, but **two of the 31 lost history for good:** a node was emptied, history was called safe on a stale report, and a
second node was then emptied. A seed does something else after any change to a core, so each fix has its own test.
[The journal](../decisions/simulate-the-whole-system.md) has every bug found, and every change to the checks.

## Hostile members

**Some seeds may still fail.** Seed 868 did on open bug [N148](../bugs/n148-a-backlog-delays-the-first-change.md), and one of 600 on `77fef329` on [N198](../bugs/n198-a-strangers-devices-overtook-a-rejoin.md). None of 2,000 did on `6e1e9d0`, but in [a longer soak of an older commit](../decisions/attacks-are-drawn-from-a-grammar.md#the-soak) about one in a thousand did, nearly all by a wait that was over its bound.
