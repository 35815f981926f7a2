# Audits and soaks before 0.2.0

These runs are of the commits that they name, or else of builds before release 0.2.0. The bugs and limits are given as they stood then.

## Under load

A *stall* is the longest wait from a send to its acknowledgement. These figures predate the present replication and limits. [The journal](../runs/faults-under-load-up-to-0-1-0.md) has every run, failures included.

**On one machine,** `hawser-load run workloads/NAME.toml --out DIR` ([how it works](../../docs/load.md)) plays faults against 10,000 devices and 600 sends a second. `failover` stalled for 2.2 s and `minority` for 3.3 s.
In `blackout`, a power cut to every relay took **10.03 s**, against a goal of 10. A starved machine does far worse. A device that only listens notices a dead relay at its next ping, up to 20 s later, so deliveries have a longer tail than sends.

**On separate machines,** with the workloads in [`workloads/machines`](../../workloads/machines), every promise held through real power cuts on nine VMs. It held on forty too, with 2 million devices and 30% of the peak's traffic,
but all three stalls there **missed** their goals of 3 and 5 s. Those runs do not search the relays' disks (P8). Both runs with faults at the full peak failed ([N436](../bugs/n436-full-relays-shut-out-senders.md)). Scaled down by 500 on one machine, with full relays, that workload kept every promise.

## Forty relays on thin links

```
scripts/flood-tide --out DIR
```

This plays [`flood-tide.toml`](../../workloads/flood-tide.toml) on forty real relays and eight cores. Each relay's link carries 20 Mbit/s, so the cluster can log about 280 messages of 2 KB a second.
It is offered 1,250 for 20 s, while 2,500 devices return and a region loses power. In [the latest run](../runs/checking-the-promises-of-0-2-0.md) nothing was owed at the end, but sends stalled for 215 s, which **breaks** P2.

## The audit

`make audit` is a [second check](../../audit/README.md), written apart from the system, with a checker that shares no
code with it. Eight runs use the load generator, with 300 to 2,600 devices on 3 to 13 relays. Twelve have only the `hawser`
program: 8 to 40 people, whose commands are killed at random, on 3 to 8 relays. The names below are those of the runs.

| Promise | How it was tried | Result |
|---|---|---|
| P1 Acknowledged means saved | Power cuts to leaders and to all, in mid-commit; disks emptied and rolled back. A device added while offline first connects at the very end. | Held |
| P2 Any minority | 6 of 13, and 2 of 5, lost for good, the latter the moment that the last emptied relay is ready; all three disks of three emptied in turn | Held |
| P3 One commit an epoch | One hash for each epoch over all devices, under all nine kinds of fault, also overlapping. No refused message appears. | Held, after two fixes to what the command line reports |
| P4, P5 Same commits, same secrets | Each device's epochs are unbroken and end at the latest. One exported hash an epoch, never repeated. | Held |
| P6 Removed cannot decrypt | Nobody decrypts outside its own epochs. The attack with stolen keys is `hawser-load`'s. | Held |
| P7 At once | Removals race sends. No older message follows a removal, by the clock or in any device's order. | Held |
| P8 Only ciphertext | Every disk, old disk and log, and the devices' own files, searched for messages, files, and the names of files and groups. The search for secrets is `hawser-load`'s. | None found |
| P9, P10 Every member, once, in order | Each message's readers equal its epoch's members, with equal hashes and rising numbers. A sender's message is missing only if it was removed just then. | Held |
| P11 30 days | `gone-for-good`: 29.9 days of history arrive after 6 of 13 are lost. `expiry`: at 29.9 days away there is no gap; at 31.2 it is announced, all before and after it arrives, and the device rejoins, even if its Welcome has expired. | Held |
| P11 Space is freed | `expiry`: the archives must fall to under half | Held |
| P12 Partitions | One-way, flapping, and with no majority. Every send by a member ends, with no operator. | Held |
| P13 Logarithmic rekeying | `crowd`, 2,000 members: at most 11 encryptions in the full tree, and a median of at most 33 from 36 s after a quarter are removed | Held |
| P14 Storms end | `crowd`: 150 rotations in 0.7 s, three times, each with a failover. `storm`: 32 people rotate, add, remove and leave at once as relays fail. Each has an answer within a minute, and what is called done is so. | Held |
| A cut-off relay that keeps its devices does no harm | `islands`, `revocation`: cut off for 2 to 15 s, and for good, while members are removed and revoked | Held |
| Wrong clocks on a minority expire nothing | `islands`, `expiry`: 40 days ahead or 15 behind, in turn, and on two of the three that are up | Held |
| A file is as safe as its message | `files`: 1 byte to 25 MiB, with senders killed. All five disks are emptied in turn, two are lost as the last file is confirmed, and the rest restart. Then each reader saves the very bytes. | Held |
| A restored backup repeats and swallows nothing | `backups`: copied back or overwritten in place, with messages queued that the original did or did not send | Held |
| Nothing is sent until someone known vouches | `expiry`: all whom a device knew have left. Its message waits for `confirm`, and then arrives. | Held |
| A revocation is immediate | `revocation`: by the owner or the operator, as the lost phone talks. All that is sent once it is confirmed is under keys that the phone never had. | Held |
| The cluster grows and shrinks | `resize`: from 3 to 7, a dead one replaced, and back to 3. Each command is interrupted, and relays are killed and emptied meanwhile. | Held |
| A cold start ends once the dead are declared | `files` | Held |
| Restarts, drains and new certificates lose nothing; damage is never served | `upkeep`: all of those, and bits flipped in half the files of two relays of five | Held |
| The quota delays, and loses nothing | `upkeep`: what is over it arrives in order two days later. Messages already in flight can pass it: 3.5 MB got in against 3.1 in one run. | Held |
| A quota outlasts restarts | `quota`: its debtor keeps trying while all relays restart twice and every disk is emptied. On `6dcc5b5`, 60 more messages got in. | Held |
| A relay is not ready without its share | `readiness`: two of five lose their disks, repair is slow, and a third is frozen so that a send needs their votes. Their disks are listed once they are ready. | Held |
| An addition outlasts its asker; one called refused or moot never happens, and none happens twice | `additions`: 42 askers are killed in mid-request on a slow link, as they are removed, the policy changes and relays fail. On `6dcc5b5` nobody was added for them. `restless`: phones stay for 25 s on average. | Held |
| Referrals lose nothing | `restless`: relays come back with no devices, are referred some, and are paused. It fails if none is referred. | Held |
| No delivered message is called refused | `parting`: twelve phones are killed with a message on its way, are revoked, and ask again. Another loses its seat between the lines of one command. | Held, once fixed |
| A killed script loses and doubles nothing | `send --once`, `attach --once`, `save` and `read --after`, killed and repeated, also beside `read --follow` | Held |

Every audit also doctors its histories in 44 ways, and a report in 6, and fails unless each is noticed.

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

**What it does not show.**

- It judges answers, not waits. On a machine with several times more work than cores, sends have waited for up to a minute. With no such
  excuse, a joiner in `restless` waited 8.1 s, when the leader was cut off and its adder left within 0.3 s of the request.
- A restored device misses what others sent between its original's first change of keys since the backup and its own rejoin, and is told so. The audit accepts that gap. It misses the start of a group to which it was added by [key packages newer than its backup](../bugs/b7-restoring-a-backup-from-before-a-restock.md). It can also [miss what poison had delayed](../bugs/n135-a-restored-victim-cannot-ask-again.md).
- It cannot see whether a request to add had reached the leader, so it shows that additions outlast their askers, not that each one does.
- Its users confirm every group that they are asked to.
- Under load it trusts `hawser-load` to record truly and to count encryptions, and cannot itself see an added device that never
  joins, or that a rotation changed a key.
- It does not try the web app; the attacks, floods and overload in [SECURITY.md](../../SECURITY.md); pacing on a full link; the quotas on files;
  edits, deletions, disappearing messages or policies on posting; the loss of a majority of disks; groups of over 2,000; or more than 13 relays.

## The log in simulation

`cargo test -p hawser-cluster` runs the cluster's production core, at 1 to 40 nodes, under 300 seeds of sixteen kinds of
fault, and `make soak` under fresh ones. It checks for one history with nothing acknowledged lost, and for recovery with no
operator. It is shown to catch an acknowledgement before the sync, and a vote under an old identity. A model checks every
interleaving of the restart and cold-start rules for three nodes, within small bounds.
[What they found](../runs/what-the-cluster-simulator-found.md).

The latest soak ran 4,000 seeds without a failure:

| Faults | | Recoveries, counted on each disk | |
|---|---|---|---|
| Kills and power cuts | 16,348 | Cold starts and foundings | 136,472 |
| Crashes at a write | 7,346 | Swaps of voters | 204,127 |
| Power cuts to all | 8,050 | Logs replaced by a snapshot | 10,158 |
| Disks emptied, and rolled back | 3,165 and 2,500 | Logs cut back by a new leader | 1,182 |
| Freezes, partitions and bad links | 32,174 | | |
| Slow and failing disks | 15,967 | | |
| Changes to the list of nodes | 9,157 | | |

## The whole system in simulation

[`hawser-sim`](../../testing/sim) runs the production cores of the nodes, gateways and devices, with real MLS, on one virtual
clock. A seed draws 1 to 40 nodes, 2 to 20 phones, tiny segments and caches, and a few of 28 kinds of fault. People talk, add,
remove, leave, rotate and go offline for 8 to 30 s while the faults strike. Then the faults end, though lost nodes stay lost, and
everything must finish within 90 s. What the devices saw is checked against P1-P5, P7, P9-P12 and P14, and every group's history is
read back. Any number of nodes may crash or be cut off; at most a minority are damaged at once, and at most a minority have wrong clocks.
An emptied node stops counting as damaged the moment that it is ready, and two times in three a whole minority of the others then lose their disks.

`failover` holds each stall to [a bound](../../testing/sim/src/failover/scene.rs): 1.5 s for one relay, 3 s for a region and 5 s for a minority, with allowances for slow nodes, slow disks and hung threads. It takes any layout, and `--then` adds a second event.

`HAWSER_HARSH` names [harsher faults and stricter checks](../../testing/sim/src/harsh.rs), such as changing several nodes at once, disks that
the cluster fills by itself, faults that last, and phones that are put back from backups. [Some of them still fail](../runs/soaking-with-harsher-faults.md), on the [known issues](../../README.md#known-issues).

`make test` runs 200 seeds, and 72 with `--crowd`: 20 to 40 phones in one group, which folds and repairs its tree. It runs 64 with
`--small-disks`, where log and archive share a file system that other programs keep filling. A seed takes
0.1 to 0.2 CPU-seconds, a crowd about 0.8, and replays byte for byte on the same commit. Of 300 seeds, an acknowledgement before
the sync failed 66, 34 of them with two different logs; a vote under an old identity failed 50, 7 of them so.

It also runs 48 with `--people`, who block each other, decline requests, link and recover devices, are hired by clerks and off-boarded with successors, and are woken by pushes.
Every valid device of a member must be seated or reported as lacking, and none may leave a group or erase a message unless its owner asked. Another 32 add `--direct`: each pair must have one conversation, in which no message is saved that the other could not read.
Members write as soon as a phone has enrolled, and no message may pass by a phone that was due when it was written.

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

A write to the log is taken as wholly made or wholly lost; a test of the real log tears one at every byte to show that it is. The
simulator does not try threads, sockets or TLS; or groups of over 40. It tries hostile members only with `--hostile`, and phones that are put back from a backup only with `HAWSER_HARSH=backups`.

## Hostile members in simulation

With `--hostile`, the simulator tests P16: whatever the gate accepts, honest members can receive it and commit past it, and a stranger
cannot harm a device's other groups. [`hawser-adversary`](../../testing/adversary) supplies the attackers.

```sh
cargo run --release -p hawser-sim -- soak --hostile --seeds 1000
cargo run --release -p hawser-sim -- replay 7 --hostile    # the lines with ATTACK say what was played
make mutants                                               # shows that a missing defence is noticed
```

**Who attacks.** A hostile member of one group, a stranger, or both. Each is one to three people with up to 36 enrolled devices, real MLS keys,
and certificates that never enrolled. They are 1 ms from every relay.

**What they send.** A seed draws a few *tactics* from a [grammar](../../testing/adversary/src/tactic.rs) that follows the protocol's requests and RFC 9420's
proposals field by field. A tactic is an action, the devices that take it, and a trigger: a period from 10 ms up, a point in a lease, a Collect, a commit,
a message or a departure. Sizes cluster at the protocol's limits. Some tactics mutate their encoded requests at any depth, and may sign them again.

**What must hold.** A quarter of the seeds first have faults as well, from which everything must recover while the attack goes on. Then users work for 15 s
with no faults, and last an admin removes the attacker. Every check of an ordinary run stays on, and:

| Each honest message, delivery, change and rejoin, and the attacker's removal | Ends within |
|---|---|
| In a group of honest members alone | 5 s |
| In the group under attack | 10 s |
| In a group that an attacker founded, unless the phone has paused it for its quota | 10 s, and 1 s for each other phone that first rejoins meanwhile, as all may have to in turn |

No record may be too large for a frame. The groups that a user has not accepted must keep within the phone's quota, in number and in bytes.
Both that quota and the groups that a connection may follow are scaled down, so that a stranger can exceed them in a cheap run.

**What is excused.** An attacker's own message may be undecryptable. A device may have a gap that begins at a commit
which an attacker could have poisoned, and skip the epochs inside it. It is owed their messages all the same, unless no honest device that entered the epoch has kept its seat and its store,
or its own seat ended and it showed the message as undecryptable. The sender's later messages may wait behind such a one, and the run then goes on for 60 days to see them arrive.
`HAWSER_HARSH=poison` has a member spoil commits in every seed. A device that has read its own departure waits for as long as no honest member is online to commit that, and its user then declines the group.
[None of these bounds can be made much tighter](../runs/the-hostile-bounds-were-tightened-again.md).

**What it does not show.** Groups are small, and computing and bandwidth take no time, so it cannot see an attack that only wears out a processor or a link.
[`hawser-load run --attack`](../../docs/load.md) plays those on real relays. It does not bound how long poison delays a message, beyond the end of the run.

**Some seeds may still fail.** Seed 868 did on open bug [N148](../bugs/n148-a-backlog-delays-the-first-change.md), and one of 600 on `77fef329` on [N198](../bugs/n198-a-strangers-devices-overtook-a-rejoin.md). None of 2,000 did on `6e1e9d0`, but in [a longer soak of an older commit](../decisions/attacks-are-drawn-from-a-grammar.md#the-soak) about one in a thousand did, nearly all by a wait that was over its bound.
With `HAWSER_HARSH=gang`, a few still fail on open bugs [N78](../bugs/n78-colluders-delay-a-change-by-a-second-each.md) and [N85](../bugs/n85-additions-wait-behind-their-own-queue.md).
