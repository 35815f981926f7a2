# Checking the promises of 0.2.0

Somebody who wrote none of the code compared the documents with those of 0.1.0, added D116 to D140 to [the list](../../audit/promise-list.md), and played faults on real relays with fresh seeds.
The builds were optimised ones of `3e53ef7`, and where a row says *later*, of `f3e81bc`. The machine had 32 cores and was shared. The load is that at a run's start and end, or its range.

**No run showed a new loss or wrong answer.** Long stalls did show, and one of them is a new bug, [N230](../bugs/n230-a-late-heartbeat-throttled-a-slow-disk.md).

## The runs

| Run | Seeds | Load | Result |
|---|---|---|---|
| The audit | 124547385 | 59, 90, and over 300 between | All 20 held. |
| `melee.py`, `reversals.py`, `restarts.py`, `weather.py` | 789315610, 751282734, 377575779, 316269139; later `weather.py` 185405010 | 59 to 328 | All 56 statements held. |
| `commands.py`, `seats.py` | | 82 to 328 | All 81 held. |
| `cold_start.py`, `forty.py` | | 48 to 83 | 20 held, and **five broke P2**, by R21. |
| `absences.py`, `operating.py` | | 68 to 160 | 137 held, and **three broke**: P11 by M2, P9 by M17, and P2 by M9. |
| `poison.sh`, `full_disks.py` | 3254 | 81 to 114 | All 33 held. |
| `down_for_days` and `last_admin_revokes_herself`, which are new; later | | 75 to 160 | All eight held. One broke at first, as the script had cut off the table in which status asks for `resume`. |
| A slow disk beside an outage, on five, nine and four relays at 20 sends a second | 504617699, 382167185, 642527445 | 199 to 313 | Sends stalled for 7.6, 7.5 and 9.0 s, against a goal of 10. |
| The same on three relays, at 3,000 a second | 967751290 | 59, 199 | **They stalled for 55.4 s.** This is N230, whose entry has the further runs. |
| One group at 2,000 sends a second, with a relay killed | 966048315 | 202, 52 | It held, with a stall of 1.4 s. |
| `scripts/flood-tide` | 2303824818 | 90, 83 | **Sends stalled for 215 s,** which breaks P2, as N131 describes. Nothing was owed at the end. |
| The simulator: plain, `--small-disks`, `--crowd` | 2,000 from 107353879359274; 1,000 each from 197939338150729 and 109299124103456; and from 65645957465478 and 269072300009738 | | All 6,000 held. |
| The simulator, `--hostile` | 2,000 from 253796827279841 | | **One broke P16.** |

In that seed, 253796827280828, an addition waited over 5 s. Its device first sent a file and then made a removal, and the addition's first commit was refused just after a member had been revoked.
That is a wait behind its own queue, like [N85](../bugs/n85-additions-wait-behind-their-own-queue.md). The seed takes another course on 0.1.0, and passes.

**Not run:** `alerts.py`, `resumed.py`, `removed_victim.sh`, `surge.sh`, `attacks.sh`, `insiders.sh`, four workloads of `load.sh`, two cases of `tight_disks.py`, anything under `with-run-dir.sh`, and any browser.
Of the new rows, those that name only tests were not checked here.

## Two checks were wrong

**The audit's `revocation` failed P9 with seed 842860151, by the checker's fault.** A revoked phone had read up to record 983, in epoch 53. Records 984 to 986 were late messages of epoch 52, and the last before its removal.
Revoking a device closes its connections, so it reads a prefix of the log. The checker went by epochs instead: it demanded those three, and excused any hole in the last epoch.
It now excuses only what follows both the device's last commit and its last message. Each of the last ten messages of the twelve revoked seats was taken out of that history in turn.
The old checker noticed 28 of the 120, and the new one notices those and 81 more. `doctor.py` has a new case, and `revocation` and `parting` later held with that seed.

A reviewer who did not write it put seven made-up cases to both versions of the excuse, and found it **stricter about holes, and rightly looser about late messages after the cut, with one narrow loss.**
It places a message by the earliest epoch in which anybody read it. So if every reader read it late, a message between the device's last message and its last commit is now excused, which the old check demanded.
Holding the cut to that commit's record would close this. Two other cases fail and do not pass: a late message that nobody read is still demanded, and a message with no record raises a `TypeError`.
So a message of an earlier epoch is now excused only if it follows one that the device read after its last commit. That history still passes. This last change has had no second review.

**`ec812e5` was not quite as strict.** It let `every_promise_holds_under_every_fault` run up to 500 seeds, not 200, to take each path five times. Every seed still had to hold, but any path could have become 2.5 times rarer unnoticed.
Only the one rare path may now use the further seeds.

## Older leads

| Lead | What was found | Verdict |
|---|---|---|
| An undecryptable record in `scripts/flood-tide` | Both checkers passed all 274,966 decryptions of the run above. | It did not recur. N141 is still only its presumed cause. |
| `gone-for-good`, seed 674843591 | The seed held, at a load of 71 to 165. The stop was then forced, by keeping the emptied relay down until the other six were lost. When those returned after 25 s, the audit's checker found all 8,994 acknowledged messages read. When they never did, `declare-dead --accept-loss` of all seven released it, and all 9,019 were read. | Nothing was lost in these runs. Seven of 13 were damaged, which is past the promise, though `hawser-load` calls the stall a break of P2. |
| `tight_disks.py crashed` stalled once | It held on both builds, at loads of 71 to 165, with 800 of 800 messages read. | **Not settled.** It has never recurred. |
| `crowd` broke P13 | It held at a load of up to 330, with 146 commits, a median cost of 21, and 8.1 s for the slowest rotation. | It did not recur. Starvation is still unproved. |
| `steady-month` stalled, and its changes waited | Seed 206613938 held at a load of 52 to 71, with no cost growing. One addition waited 67.6 s. | The stall did not recur. That wait was **not traced**. [Earlier ones](the-eased-checks-were-looked-at-again.md) were of devices that had no seat. |
| Leaves went unanswered | `seats.py brief_visitors` held on both builds, and the longest leave in `steady-month` took 2.9 s. | [N49](../bugs/n49-a-leave-waited-for-a-long-visit.md) fixed it. The rehearsal that left 317 deliveries owed was not repeated. |
| Seed 556000580 | It passes on 0.1.0 and now. | [N7](../bugs/n7-the-simulator-raised-two-false-alarms.md) had traced it to the simulator. |
| Seeds 91200582 and 91200659 | They pass on 0.1.0 and now, with the harsher faults. | **Not traced,** which would take the build on which they failed. |
| Forty relays did not recover from the peak | Release 0.1.0 did, but fell far behind. | It is listed as [N231](../bugs/n231-forty-relays-fall-behind-at-the-peak.md). |

Two earlier tries at that release declared only the six dead, and the cluster rightly stayed stopped. But the command then waits and says only that "a cold start needs" the emptied relay, which is running. Only status gives the reason.
Its advice, to declare that relay dead too, was not enough after the first command had been interrupted and that relay stopped. The six had to be named again.

## A wrong guess

The 55 s stall came with late phones, and went away on a second run, so it looked like the machine's doing. The relays' counts of refusals showed a fault of the product, which a long link then brought out with the phones on time.

## After the renaming

These were run by an author, once each, on an optimised build of `a4df9a4`. The slow-voter workloads stalled sends for 7.4 s (five relays), 7.1 s (one crash), 7.2 s (nine) and 8.5 s (three, at 3,000 sends a second), and the hot sender for 1.9 s.
`make audit` held in all 20 runs, with seed 165324218.
