# Earlier checks of the promises

These are the results of each check of [the list of promises](../../audit/promise-list.md) up to release 0.1.0, as they were written at the time.
The scripts that they name are in [`audit/promises/`](../../audit/promises).

## The check at `ec9fca3`

These are from release builds of `ec9fca3`, on 2027-01-05, on a machine with 32 cores and a load of 60 to 350. So no time is judged.
*Later* means a debug build of `a1fb9be` with the fixes of R19 and N24. `races.py`, `cli-answers.py` and `consensus.py` are in [`reproductions/`](../../audit/reproductions).
No run showed two commits or secrets for one epoch, a message read after a removal, or plaintext on a disk. Acknowledged messages were missed only as the second table says.

| Run | Seeds | Result |
|---|---|---|
| `make audit` | 167772493 | 19 of 20 held. `backups` failed, as the checker took reading on after a gap for a rejoin. With that mended, `backups`, `expiry`, `revocation` and `parting` held later, with the same seed. |
| `make promises` | `far-behind` 838522128, `pile-up` 67484252, `weather.py` 564658498 | 246 statements held, and 12 broke. The second table has them. Two workloads failed, as the next rows say. |
| `load.sh tiny-and-split` | 936844019; later that twice, 11 and 12 | It failed by a fault of the generator (N24). All four later runs held. |
| `load.sh steady-month` | 271466831; 386496753 with larger messages | No promise broke, but the logs still grew, as none had reached its first purge. With larger messages they were purged, and every cost levelled off. |
| `melee.py` | 126241682, 194426698, 881440166, 588486353, 670667766; later 174093444, 782751605 | Each held, once the script allowed for L26. Its first two runs failed by faults of its own. |
| `races.py`, `cli-answers.py`, `consensus.py` | | All 17 cases held, as did `fork`, `slow-disk 2000`, and `replace` with 50, 300 and 1000. |
| `clocks.toml`, `storm.toml`, `overload.toml`, `scripts/fill-disks` | 2408, 2484, 26692, 27924 | Every promise held. |
| The eight attacks, on a group of 1,000 | 25706, 28637, 9857, 4761, 4381, 781, 1412, 18269 | Seven held. `unenrolled-adds` failed P13, as the attacker's 33 leaves gave the tree a level that the checker does not count. It held on a group of 900. |
| `LOSSES=1 scripts/operate` | 16905, twice | **It failed both times, and needs a quiet machine.** The orders finished, but at a load of about 300 the phones ran 20 to 31 s late, and did not drain in their 10 s. All agreed on every epoch. The checker's P5 was false (N33). |

| Row | What broke | Bug |
|---|---|---|
| P2 | With the largest minority dead one restart stops the cluster, and so does one node missing after a power cut (five statements). | R21, open |
| P2 | A device that knows only relays that are gone reaches nobody. | M9, open |
| P9 | A paused request's messages expire. | M17, open |
| P11 | A device that was away for 32.5 days misses younger messages, if a commit has expired. This statement had been taken out of `absences.py`, and is not among the 12. | M2, open |
| P7, D56 | A removal that was queued for 35 days is refused if a commit has expired meanwhile, and so is the message behind it (two statements). The user is told. | From the fix of A3 |
| P16, D76 | The last admin's successor could not post until somebody committed her departure. | A13; held later |
| D24 | `relay --check` passed an archive that is a file, and a port that is taken (two statements). | R19; held later |

| Result | Rows |
|---|---|
| Held | P1, P3 to P6, P8, P10, P12 to P15, P18, D1 to D6, D8 to D14, D18, D19, D21, D26 to D29, D31, D33 to D37, D40 to D48, D50, D51, D53, D55, D57 to D61, D63 to D65, D73 to D75, D77, D78, D82 |
| Held in the part that these runs try | P17 (the backlog cleared), D7 and D25 (`upkeep`), D17, D20 (`--dry-run`, `call-off`), D38, D39, D62, D66, D68, D72, D80, D83 to D85, D88, D90 (`catch-up.toml` was not played) |
| Not checked here; most have a test in `make test` | D15, D16, D22, D23, D30, D32, D49, D52, D54, D67, D69 to D71, D79, D81, D86, D87, D89 |

These runs do not try the other [known issues](../../README.md#known-issues), which still break their rows: R3 breaks P3, X3 and X5 break P9, A24 breaks P6, A25 breaks P15, A23 breaks D34,
A21 breaks D70, and H16 and H18 break P16. `poison.sh` saw no message missed, but does not notice the gap itself as a fault.

In `steady-month` a rotation waited 127 s. The generator had held it until the device got a seat, and it was done 0.6 s after that. The second run's longest wait, of 199 s, was not traced.

## The check at `a2c916f`

These are from a release build of `a2c916f` without link-time optimisation, on 2027-01-05, on a shared machine with 32 cores and a load of 30 to 170. No script was changed for it.
No run showed two commits or secrets for one epoch, a message read after a removal, or plaintext on a disk. Every statement that broke belongs to a bug that was already open.

| Run | Seeds | Result |
|---|---|---|
| `make audit` | 655860609 | All 20 held. |
| `make promises` | `far-behind` 271945251, `pile-up` 125728636, `steady-month` 185576128, `tiny-and-split` 536475025, `weather.py` 142756983, `melee.py` 937208767 | 263 held, the four workloads among them, and **8 broke**, so the command fails. The second table has them. |
| `melee.py`, twice more | 531828001, 536368175 | Both held. |
| `races.py`, `cli-answers.py`, `consensus.py` | | All 17 cases held, as did `fork`, `slow-disk 2000`, and `replace` with 50, 300 and 1000. |
| `LOSSES=1 scripts/operate` | 648572119, 554161546 | Every promise held in both. The first had no idle core, its phones ran 7 s late at p99, and a send waited 18.5 s. In the second they ran 0.15 s late, and the longest wait was 2.5 s, as four nodes died. Both **missed the workload's goal** of 1 s, the second also while growing and replacing (1.8 s). |
| `blackout.toml` | 12, its own, twice | Every promise held in both. Against a goal of 10 s, the two power cuts stalled sends for **13.6 and 10.5 s** on a saturated machine, and for 9.93 and **10.03 s** with half of the cores idle. [R3](../bugs/r3-restored-founders-formed-a-second-cluster.md) has the details. |

| Row | What broke | Bug |
|---|---|---|
| P2 | With the largest minority dead one restart stops the cluster, and so does one node missing after a power cut (five statements). | R21, open |
| P2 | A device that was offline while the cluster grew reaches nobody once the relays that it knew are dead. | M9, open |
| P9 | A member of ten groups that accepts them on day 33 has the messages of eight. | M17, open |
| P11 | A device that was away for 32.5 days misses younger messages, if a commit has expired. | M2, open |

The statements of P7, D56, P16, D76 and D24 that broke at `ec9fca3` now hold.

| Result | Rows |
|---|---|
| Held | P1, P3 to P8, P10, P12 to P15, P18, D1 to D6, D8 to D14, D18, D19, D21, D24, D26 to D29, D31, D33 to D37, D40 to D48, D50, D51, D53, D55 to D61, D63 to D65, D73 to D78, D82 |
| Held in the part that these runs try | P16 (no attack was played), D7, D17, D20, D25, D38, D39, D62, D66, D68, D72, D80, D83, D84, D88, D90 (only `far-behind`) |
| Not checked here | P17, D15, D16, D22, D23, D30, D32, D49, D52, D54, D67, D69 to D71, D79, D81, D85 to D87, D89 |

"Held" speaks only of these runs. They include no test of `make test` or `make test-web`, and do not try the other [known issues](../../README.md#known-issues), which still break their rows.
`clocks.toml`, `storm.toml`, `overload.toml`, `scripts/fill-disks` and the attacks were not played again.

`poison.sh` passes, but prints that the audit's checker found P4 broken 40 times and P3 once. A second run, with seed 15665, gave the same counts and was traced:
nobody entered the poisoned epoch, so all 40 members skipped it, and that checker knows nothing of poison. They agreed on every later epoch, and missed no message.
In `steady-month` one addition waited 209 s, which was not traced. In a later run (seed 112095527) all five sends that took over 10 s were made by a device that had no seat, and
each was acknowledged within 0.2 s of its getting one. The generator counts the time for which it holds them. Its long changes were not traced in that run either.

## The check at `f76e966`

These are from a release build of `f76e966` without link-time optimisation, on 2027-01-05, on a shared machine with 32 cores and a load of 50 to 280. So no time is judged.
The scripts of `make promises` were run side by side, all but `steady-month`. *Kept* means under `with-run-dir.sh`. Until now no script had restarted a relay that kept its votes.
No run showed two commits or secrets for one epoch, a message read after a removal, or plaintext on a disk.

| Run | Seeds | Result |
|---|---|---|
| `make audit` | 442881910; kept 62603245 | 19 of 20 held, and **`turnover` failed**, as told below. Kept, all 20 held. |
| The nine older Python scripts | `weather.py` 96217349, `melee.py` 14334712 | 257 statements held and **8 broke**. **`tight_disks.py crashed` did not finish**, as told below. |
| `melee.py`, `weather.py`, `cold_start.py` and `forty.py`, kept | `melee.py` 384923368 and 777814594, `weather.py` 157252564 | All held, with the five statements that R21 breaks without a `run_dir`. |
| `load.sh` | `deposed` 477153070, `far-behind` 575240976, `pile-up` 482013252, `tiny-and-split` 363785362; kept `deposed` 900555239, `pile-up` 887484266, `tiny-and-split` 196434691 | All held. The longest changes waited 90 s, which was not traced. |
| `restarts.py`, `seats.py`, `alerts.py` | `flurry` 860315050 | All held. In `flurry`, 91 restarts kept their votes. The first run of `deposed` hung by a fault of its own. |
| `poison.sh` | 2666 | Five of six runs held, and **one broke P9**. A debug build with the fix held in all six, with that seed but other timing. |
| `races.py`, `cli-answers.py`, `consensus.py`, `ports.py` | | All 17 cases held, as did `fork`, `slow-disk 2000`, `replace` with 50, 300 and 1000, and the ports. |
| `clocks.toml`, `storm.toml`, `overload.toml`, `scripts/fill-disks` | 16234, 11761, 11765, 26959 | Every promise held. In `overload.toml` the phones ran 23 s late, so it shows only that the backlog cleared. |
| `catch-up.toml` | 19118 | Every promise held, and the 2,020 returning devices caught up. |
| The eight attacks, with `siege.toml --scale 4` | 22548, 11065, 12951, 10507, 370, 6601, 18114, 23678 | Every promise held, and each attacker was removed within 0.5 s. |

| Row | What broke | Bug |
|---|---|---|
| P9, D94 | The author of a spoilt commit, who went offline, never read 187 messages. | [N72](../bugs/n72-a-spoilt-commits-author-lost-its-leaf-key.md), since fixed |
| P2 | Without a `run_dir`, one restart beside the largest minority stops the cluster, and so does one node missing after a power cut (five statements). | R21, open |
| P2 | A device that was offline while the cluster grew reaches nobody once the relays that it knew are dead. | M9, open |
| P9 | A member of ten groups that accepts them on day 33 has the messages of eight. | M17, open |
| P11 | A device that was away for 32.5 days misses younger messages, if a commit has expired. | M2, open |

**One stall is unexplained.** In `tight_disks.py crashed`, four of nine relays crash as a partition heals. Once, at a load of over 200, the other five were not all ready within 90 s, and the script kept no logs.
In the one later run whose log was read, a relay that had been cut off was ready within a second. The stall did not recur in 17 more runs, 12 of them sharing four cores, nor in 24 with shorter waits, 19 of them with relays frozen at random.
It may break P2. The script now prints the cluster's status if it happens.

The same scene was later played 48 times in the log's simulator, with every node frozen at random. Starvation alone gave the symptom, since the five are a bare majority and all must be running at once. With nodes frozen for four fifths of the time, in pauses
that averaged 0.6 s, the five were not ready within 90 s in six runs of six. So it was in one of six with pauses of 2 s for half of the time. All 48 served again once the freezing stopped. A [bulk lane that dies silently](../bugs/n81-a-bulk-lane-died-silently.md)
could also have kept a snapshot from a returning relay, and that is fixed. Neither is shown to be what happened.

**`turnover`** came to rest, and then the generator's last look found one phone unsettled. That phone held a message and a leave for a seat that it had never been given, so they were reported as unanswered (P12).
The audit's own checker passed the record. It looks like [N62](../bugs/n62-a-moving-phone-was-counted-as-behind.md), whose fix was extended to it, and that seed then held.

| Result | Rows |
|---|---|
| Held on real relays | P1, P3 to P8, P10, P12 to P15, P18, D1 to D6, D8 to D14, D16, D18, D19, D21, D24, D26 to D29, D31, D33 to D37, D40 to D48, D50, D51, D53, D55 to D61, D63 to D65, D73 to D78, D82, D90 to D93, D95 to D97 |
| Held in the part that these runs try | P16 and D85 (the attacks), P17, D7, D17, D20, D25, D30, D38, D39, D62, D66, D68, D72, D80, D83, D84, D88 |
| Shown by the row's tests, which passed in `make test` at `ca051e1` | D15 (also `alerts.py`), D22, D23, D32 (no fuzzer was run), D49, D52, D54 (with the RFC's vectors), D67, D69 to D71, D79, D81, D86, D87, D89, D98 to D101 |
| Not checked | No whole row. No test was found for two clauses: that a browser changes its key after each start (D69), and that a notification names no group or sender (D89). Each has one since, in `web/tests/keys.spec.ts` and `web/tests/traces.spec.ts`. |

`ca051e1` is six commits later, and those tests were read but not run again. The other [known issues](../../README.md#known-issues) still break their rows.

## The check at `761220a`

This repeats part of the check on the fixes that came after `f76e966`. It used the same scripts, unchanged, and a release build without link-time optimisation. It was run by the author of some of those fixes.

| Run | Seeds | Result |
|---|---|---|
| The audit, with relays that keep their votes | 494950497 | All 20 held. |
| `melee.py`, `weather.py` and `cold_start.py`, likewise | 361845575, 592288855 | All 31 statements held. |
| `restarts.py`, `seats.py`, `commands.py`, `full_disks.py`, `poison.sh` | | All 131 held. |
| `operating.py` | | 88 held, and **one broke**, which is M9. |
| `absences.py`, `tight_disks.py` | | They had not ended when this was written. So far 47 had held, and **two had broken**, which are M2 and M17. |

The other scripts were not run again. `steady-month` kept every promise in two earlier runs, and **failed both times** to level off. Seed 112095527 failed on open files, which was [the check's fault](../bugs/n75-the-logs-files-passed-for-a-leak.md).
Seed 118482145, on `7bccd0e`, failed because p99 rose from 647 to 827 ms. Other heavy work began on the machine during that run, so it does not show whether the rise is real.

Of 20,000 fresh `--hostile` seeds of the simulator on `4308462`, from 78475521916498, two failed. Both were waits beyond a bound, and are [known issues](../../README.md#known-issues) N79 and N80.

## The check at `51231dd`

These are from a release build of `51231dd` without link-time optimisation, on 2027-01-05, on a shared machine with 32 cores. The checker wrote none of the product, and changed no existing script.
The audit and every script of `make promises` were run once. Of the scripts' statements, **385 held and 9 broke.** *Kept* means under `with-run-dir.sh`, and the load is that at a run's start and end.
No run showed two commits or secrets for one epoch, a message read from after a removal, or plaintext on a disk.

| Run | Seeds | Load | Result |
|---|---|---|---|
| `make audit` | 754039250 | 202, 131 | 19 of 20 held, and **`crowd` failed**, as told below. |
| `absences.py`, `operating.py`, `cold_start.py`, `tight_disks.py` | | 39 to 254 | 154 held, and **7 broke**. |
| `commands.py`, `full_disks.py`, `alerts.py`, `seats.py`, `forty.py` | | 20 to 41 | 120 held, and **one broke**. |
| `melee.py`, `weather.py`, `restarts.py`, `poison.sh` | 111821255, 888502545, 379131944, 32532 | 33 to 41 | All 40 held. |
| `melee.py`, `weather.py`, `cold_start.py` and `forty.py`, kept | 878676020, 616662898 | 20 to 97 | All 36 held. |
| `load.sh` | `deposed` 123786747, `far-behind` 128648518, `pile-up` 294828752, `tiny-and-split` 702365464 | 221, 39 | All four held. |
| `load.sh steady-month` | 937606615 | 36, 36 | It held, and no cost was still growing. |
| `reversals.py`, which is new | 539926397 | 128, 44 | All 26 held. |
| `surge.sh`, which is new | 532840855 | 46, 87 | It held, but slowly: half of the deliveries took over 80 s, and a removal up to 49 s. |
| `removed_victim.sh`, which is new | 15744 | 44, 46 | Three held, and **one broke**. |

| Row | What broke | Bug |
|---|---|---|
| P9, D94 | Three victims of poison, who were reseated and then removed while offline, each lost 46 messages. | [N128](../bugs/n128-a-reseated-victim-got-nothing.md), since fixed; X3, open |
| P2 | Without a `run_dir`, one restart beside the largest minority stops the cluster, and so does one node missing after a power cut (five statements). | R21, open |
| P2 | A device that was offline while the cluster grew reaches nobody once the relays that it knew are dead. | M9, open |
| P9 | A member of ten groups that accepts them on day 33 has the messages of eight. | M17, open |
| P11 | A device that was away for 32.5 days misses younger messages, if a commit has expired. | M2, open |

**`removed_victim.sh` can still fail.** On a debug build of `f509692`, which has the fix of N128, that seed held. With seed 18900, where 32 of 40 members are victims, seven removed members still lost 38 messages each.
In another run of that seed, all seven had removers that had been cut off too, which is a case of X3. Other seeds also showed [N139](../bugs/n139-two-devices-took-a-removals-room.md).

**`crowd` broke P13 and P14** at a load of about 200: a rotation waited 80.8 s, against a limit of 60, and the median cost after decay was 50.5, against 33. Every request was answered and nothing was lost.
The group made under one commit a second until 94 s, so repair began late, and then brought the cost to 12. To tell starvation from a fault of the latest fixes, the seed was played once more at a load of 34 to 48, side by side on this build and an older one.
Both held, with waits of at most 3.4 and 4.5 s. That points to starved processors, but does not prove it.

**The new scripts** were tried on nearby builds as they were written. `surge.sh` held (seed 140578908), and the loss of N128 showed in three runs of three. Seven runs failed by faults of the scripts: six of `reversals.py`, and one that took messages which had waited behind a lost one for a break of P7.
On a build from before the fixes of N82 to N102, `stale_orders`, `called_off`, `queued_revocation` (its count), `chat` and `answers` broke, as they should. **`forgotten_links` held there too,** so it does not show N81. The copied backups and the surge were not tried on that build.

| Result | Rows |
|---|---|
| Held on real relays | P1, P3 to P8, P10, P12, P15, P18, D1 to D6, D8 to D14, D16, D18, D19, D21, D24, D26 to D29, D31, D33 to D37, D40 to D48, D50, D51, D53, D55 to D61, D63 to D65, D73 to D78, D82, D91 to D93, D95 to D97, D102 to D104, D107 to D110 |
| Held in the part that these runs try | P16 (no attack was played), P17 (`surge.sh`), D7, D15, D17, D20, D25, D30, D38, D39, D62, D66, D68, D72, D80, D84, D88, D90 (only `far-behind`), D105, D106, D111 |
| Not checked here; most have a test in `make test` | D22, D23, D32, D49, D52, D54, D67, D69 to D71, D79, D81, D83, D85 to D87, D89, D98 to D101, D112 to D115 |

The audit was not run with kept votes. Nor were `reproductions/`, the attacks, or the workloads outside the audit and `load.sh`. The other [known issues](../../README.md#known-issues) still break their rows.

**Where the documents now promise less.** No row was changed.

- SECURITY.md said that nothing is given to a device whose removal or revocation the supplier has asked for. It now says that no *request* of that device is answered, since the commit that removes it brings masks of earlier epochs (D111).
  P6 and D98 still stand if they are read as speaking of epochs from the removal on. Read to the letter, D98's "opens no epoch to a removed device" is more than SECURITY.md now promises.
- It now says that a relay and a member together can mislead a device about who is senior (D112), which D76 does not allow for.
- For a time after `51231dd`, it said only that devices can be replaced thousands of times. Since `a224c38` it again promises that they can be replaced without end, and names the open bug that breaks this:
  a renewal is refused once a list has 3.75 MiB, which D36 does not allow for.
- It said that a lying relay could have a disappearing message last a day longer, which D63 did not allow for. It also said that one could go unseen with no gap shown, which broke D49 until a fix after `a224c38`.
  N125, an exception to D102, was open then and has been fixed since.

### Repeated at `ee4eeaf`

The audit and every script were run again, unchanged and side by side, on a release build of `ee4eeaf` without link-time optimisation. The load was 60 to 300, and the seeds were fresh (the audit's was 402080367).
**The audit held in all 20 runs. Of the scripts' statements, 385 held and 9 broke.** Eight are those of R21, M9, M17 and M2 above. The ninth is in `removed_victim.sh`, seed 12276: six of 19 removed victims each lost
seven messages. That was [traced later](#the-check-at-a224c38), and is a case of X3.

Of the weaker statements above, [N114](../bugs/n114-a-device-list-could-outgrow-a-lookup.md) (D36), [N118](../bugs/n118-a-relay-could-keep-a-message-from-disappearing.md) (D63, and at that time D49) and [N122](../bugs/n122-a-removal-gave-erased-masks.md) became open bugs with expected failures. N118 and N125 are fixed.
The one about seniority is a case of L19: at `48cb672` a relay and a member could already give a returning device another history. [N131](../bugs/n131-catching-up-stopped-the-others-writes.md) breaks P17, and [N135](../bugs/n135-a-restored-victim-cannot-ask-again.md) P9.

One run of `scripts/flood-tide` on that build failed P9, by [N141](../bugs/n141-a-newcomer-had-a-hole-in-a-senders-messages.md), which was new, and was fixed after `a224c38`.

## The check at `a224c38`

This covers what the last check left out. It was made on 2027-01-05, on a shared machine with 32 cores, by somebody who wrote none of the product. The scripts used release builds, and the tests a debug build.
The older scripts of `make promises` were not run again, but for `removed_victim.sh`. It found no new bug in the product.

| Run | Seeds | Load | Result |
|---|---|---|---|
| The audit, kept | 319342511 | 34 to 275 | 18 of 20 held, and **`parting` and `crowd` failed**, as told below. |
| `races.py`, `cli-answers.py`, `consensus.py`, `admins.sh`, `ports.py` | | 34 to 264 | All 17 cases held, as did `fork`, `slow-disk 2000`, and `replace` with 50, 300 and 1000. The last two scripts showed none of their faults. |
| `attacks.sh`, which is new | 16611, 954, 5745, 8693, 18509, 30145, 32502, 29883 | 158, 65 | Every promise held beside each of the eight attacks, and each attacker was removed within 0.35 s. |
| `resumed.py`, which is new | 350826742 | 249, 236 | All four held. |
| `insiders.sh`, which is new | | 85, 43 | All 11 held. |
| 46 tests of real relays, and 52 of a browser on real relays | | 43 to 85 | All passed. |
| The RFC's test vectors | | | All 16 tests passed, and none was skipped. |
| The ten benchmarks of `hostile::floods::` | | 38, 51 | Nine passed, and **one missed its limit** on debug relays, as told below. |
| `removed_victim.sh`, traced | 12276 twice, 18900, 15744, 17167, 10613, 22978, 25359 | 55 to 85 | **Four of the eight runs broke P9 and D94**, by X3. |

**`removed_victim.sh` breaks within what X3 leaves open.** A copy of the load generator was made to print which masks each remover had and gave, and what each removed device then read.
In the eight runs, 54 victims were removed while messages of theirs were still delayed. The 26 whose remover had been cut off too all lost their gaps, of 7 to 46 messages, and were shown each as undecryptable.
The other 28 had a remover that had not been cut off, and lost nothing. A device keeps masks only of epochs that it has entered, so a remover that was cut off has none of the gap to give.
This is the first case in X3's `Open:` line. It is not rare: where most of a group are victims, so are most removers.

**`parting`** failed by [a race in the scene](../bugs/n143-the-parting-scene-raced-its-removal.md), which has been mended. That seed then held.

**`crowd` broke P13** at a load of up to 275. The group made 90 commits, and the median cost after decay was 170, against a limit of 33. The phones ran 0.9 s late at p99.
At a load of 43 to 81 the same seed made 188 commits, and the median was 22. So it is as at `51231dd`: that points to starved processors, and does not prove it.

**The flood of Asks with removals** held up a bystander's message for 1.8 s on debug relays, against the benchmark's limit of 1 s. The other 17 kinds took under 0.1 s.
It was played once more with release relays, at a load of 40 to 187. That flood then took 0.67 s and was still the worst, and the benchmark passed.

| Row | What showed it on real relays | What that leaves out |
|---|---|---|
| D22 | Tests `folders::` | |
| D23, D52, D67, D81 | The rows' tests, and `files::rules::` | |
| D32 | Tests `bad_input::`, `hostile::greed::`, `hostile::shares::` and `hostile::households::`; `ports.py` | No fuzzer was run. |
| D49 | Tests `hostile::lies::`, in which the lies are put between real relays and the product's client | |
| D54 | A member built on `mls-rs`; the vectors, which need no relay | |
| D69 to D71, D89, D101, D114 | The browser's `keys`, `vault`, `files`, `losses`, `traces`, `hostile` and `answers` | Only Chromium was used. |
| D83 | `consensus.py fork`; tests `founders::` | Founders that no other node reaches are R3, which is open. |
| D85, D99 | `attacks.sh`; the benchmarks of floods | The exact costs in D99's table are counts of work inside a relay, which cannot be seen from outside. Only the row's own test checks them. |
| D79, D86, D87, D98, D100, D112, D115 | `insiders.sh`, in several cases with the group's leader killed | The groups are small and carry no other load. D87 is judged by the client's event, and not by the timeline's words. A25 and N122 are open beside D100 and D98. |
| D113 | `resumed.py`, under load | An ordinary file stands in for the device, and no memory was put back. That needs a hypervisor. |

So every row has now been checked on real relays at some commit, at least in part. That does not say that every row holds: the [known issues](../../README.md#known-issues) still break theirs.
[N142](../bugs/n142-an-order-that-changed-nothing-cancelled-nothing.md), which was found and fixed after `a224c38`, broke D102 in a case that `reversals.py` does not try.

The new cases were not run against builds that lack the fixes. Three of `insiders.sh` failed at first by faults of their own: one expected the gate to take a replay, which it refuses;
one asked in an epoch that a reseat had ended; and one flooded a group that its victim had not accepted, and then began before its sender had read the spoilt commit.

## The check at `4991085`

These are from a release build of `4991085`, on 2027-01-06, on a shared machine with 32 cores and a load of 30 to 490. So no time is judged. The checker wrote none of the product.
Each case was run by itself, with a fresh seed. No run showed two commits or secrets for one epoch, a message read from after a removal, or plaintext on a disk. It found no new bug in the product.

| Run | Seeds | Result |
|---|---|---|
| The audit's 20 runs | One each; `backups` 11741870, then 919414679 | Every history passed. **`backups` failed** all the same, as no copy had skipped an epoch and so one doctoring changed nothing. It held with the second seed. |
| Seven of them, kept | `every-fault` 51741097, then 443154863 | Six held, and **`every-fault` failed twice**, by the generator's fault that is told below. |
| The Python scripts and `poison.sh`, and kept where `make promises` does so | `weather.py` 362062889 and 146442070, `melee.py` 298992784 and 276836754, `poison.sh` 382496286 | **Eight statements broke**, as the second table says. Two more cases failed, as told below. |
| `removed_victim.sh` | 34960191 | Three held, and **one broke**. |
| `load.sh` | `deposed` 207177576, `far-behind` 604283739, `pile-up` 119255411, `steady-month` 321644503, `tiny-and-split` 308205925; kept `deposed` 358598765, `pile-up` 253333238 | All held, and no cost was still growing. One leave waited 196 s, which was not traced. |
| `attacks.sh`, `surge.sh`, `clocks.toml`, `storm.toml`, `scripts/fill-disks` | One for each attack; 138275341, 40064629, 15184, 16851521 | Every promise held. In the storm, half of the rotations waited over 168 s. |
| `overload.toml` | 103031555, twice | **It failed P12** at a load of up to 490. It had one core, and its backlog was still draining at 500 messages a second when its time ran out. It held at a load of about 200. |
| `insiders.sh` | | Nine held, and **two failed**, as told below. |
| `races.py`, `cli-answers.py`, `consensus.py`, `ports.py`, and 41 of the rows' tests on real relays | | All held. |
| A mix of requests on the command line | 13, such as 547305200 | All held, over 23,880 commands. |
| Workloads drawn at random | 13, such as 861777995 | Twelve held, over 120,301 messages and 212 faults. Seed 164722959 met the generator's fault. |

The last two were written for this check, each with a checker of its own, and are not in the repository. The mix has edits, deletions, reactions, files, linked, revoked and restored devices, and raced invitations.
Over 27 days, its three to seven relays are killed, frozen, cut off, emptied, put back, filled and replaced, and their answers are dropped. Its checker caught a planted loss and a planted duplicate.

| Row | What broke | Bug |
|---|---|---|
| P2 | Without a `run_dir`, one restart beside the largest minority stops the cluster, and so does one node missing after a power cut (five statements). | R21, open |
| P2 | A device that was offline while the cluster grew reaches nobody once the relays that it knew are dead. | M9, open |
| P9 | A member of ten groups that accepts them on day 33 has the messages of eight. | M17, open |
| P9, D94 | Thirteen of 18 victims of poison who were removed each lost 64 messages. This run's removers were not traced. | X3, open |
| P11 | A device that was away for 32.5 days misses younger messages, if a commit has expired. | M2, open |

**The generator's `full_disk` also fails writes to the witness,** which no full disk can do, so a relay that keeps its votes may exit. With the witness spared, both seeds of `every-fault` held.
Nor did a relay exit when real disks were filled 150 times beside a full `/run`. The generator was not changed.

**The case of D100** rolled the relays back as soon as a member had read of a revocation, and so perhaps before it had fetched the true list. With that list withheld, the member added the thief's phone in one run of three, which is A25.
The case was made to wait for the list, and the check at `77fef32` ran it so. That wait left out a real failure and has been taken out again, so the case can fail on A25. That of D112 looked at a newcomer before its Welcome had come, and now waits for it. Each then held three times.

**`operating.py failing_disk`** took a new file in the data directory for a folder, and held once that was mended. The control of **`restarts.py deposed`** saw no write at a load of over 400, and the whole case held at about 100.

| Result | Rows |
|---|---|
| Held on real relays | P1, P3 to P8, P10, P13 to P15, P18, D1 to D6, D8 to D14, D16, D18, D19, D21 to D24, D26 to D29, D31, D33 to D37, D40 to D53, D55 to D61, D63 to D65, D67, D73 to D79, D81, D82, D86, D87, D91 to D93, D95 to D98, D102 to D104, D107 to D110, D112, D115 |
| Held in the part that these runs try | P12 and P17 (but for the first `overload.toml`), P16, D7, D15, D17, D20, D25, D30, D32, D38, D39, D54, D62, D66, D68, D72, D80, D83 to D85, D88, D90, D100, D105, D106, D111, D113 |
| Not checked here; each has a test in `make test` | D69 to D71, D89, D99, D101, D114 |

"Held" speaks only of these runs. The open bugs that [the list](../../audit/promise-list.md) names still break their rows.

## The check at `77fef32`

The runs of the last check were repeated, but for `storm.toml` and the rows' own tests, on a release build of `77fef32`, on 2027-01-06. They ran side by side with fresh seeds, on a shared machine with 32 cores and a load of 40 to 430, so no time is judged.
The checker wrote none of the product. The fix of [N197](../bugs/n197-a-stale-repeat-cut-catching-up-short.md) came later, and no browser was used.
**Of 149 runs, 141 held, among them all 27 of the audit. Eight failed, each by an open bug.** None showed two commits or secrets for one epoch, a message read from after a removal, or plaintext on a disk.

| Row | What broke | Bug |
|---|---|---|
| P2, P9, P11 | The same eight statements as at `4991085`, in six runs. | R21, M9, M17 and M2, open |
| P9, D94 | In `removed_victim.sh`, seed 807439634, a removed victim of poison lost 73 messages. Its remover was not traced. | X3, open |
| P18 | In `load.sh steady-month`, seed 704642082, p99 rose from 471 to 696 ms. Nothing was lost or owed. Days 27 and 32 had 0.5 s, as day 4 did. | N147, open |

**The same runs on `bb1bfd8`,** a few fixes earlier and at a load of up to 370, broke those statements of P2, P9, P11 and D94 too, and four more runs failed. The reruns are on `77fef32`.

| Run | What the evidence showed | Rerun |
|---|---|---|
| Audit `gone-for-good`, seed 674843591 | **Writes stopped until the run ended.** The emptied relay took 11 s to come back, and still lacked 153 fragments and had no vote when six others were lost 10 s later. So only six of 13 could vote, as in R21. Nothing could be read back, so the run does not show whether all was kept. | That seed held. |
| Audit `crowd`, seed 834959930 | **P13 and P14 broke.** With only 80 commits made, the cost had fallen from 1,021 to a median of 259 when the run ended, and one rotation took 92 s. This points to starved processors, as before, and does not prove it. | That seed held, with 136 commits, a median of 19, and 12 s. |
| `load.sh steady-month`, seed 783606435 | **p99 rose from 2.5 to 25 s,** as faults stalled deliveries for up to 63 s. Nothing was lost or owed. That is far more than N147 explains, and the machine's load is only the likely cause. | That seed held, and no change waited over 4 s. |
| `restarts.py deposed` | Its control saw no write, as at `4991085`, so the case showed nothing. | It held. |

**The scripts that first showed the bugs from N149 to N196** were run again, in 70 cases, on real relays. They are not in the repository. Of these, 53 held, and 11 showed N152, N166, N186, N189, N190, N195, N196 or M9, which were open then.
The other six expect what the fixes chose not to do. A partial addition exits with 10 (N150). Three moves (N170) and an addition (N179) are refused. An invitation still ends with its term (N178).
One of those moves is in N159's script. With a pause before it the move was accepted and stood, but the cut-off relay had not heard of it, so that run does not show N159's fix.

**After N197's fix,** another independent checker repeated 23 of these runs, those that use the command line, on a debug build of `bca9ea4`. In them 129 statements held. One mixed run failed, as its script did not know of exit code 10,
which was the true answer to an addition that raced an enrolment. That checker also found [N199](../bugs/n199-a-busy-group-cuts-catching-up-short.md).

**D21 no longer holds as it is written.** While no active node serves, a drained node takes devices, so that P2 holds ([N162](../bugs/n162-one-crash-left-no-node-for-devices.md)). `operating.py nodes` checks the row only beside active nodes, where it held.

## Also broken at `48cb672`

The results in the list's last column are those of the scripts alone. The reproductions of the other bugs break 22 more rows, which makes **38 of the 90**. Each of these rows is checked by that bug's test as well.

| Row | Bug | Row | Bug | Row | Bug | Row | Bug |
|---|---|---|---|---|---|---|---|
| P1 | M11 | P18 | R4, R11, R20 | D20 | R20 | D49 | M13 |
| P3 | R3 | D2 | R9 | D32 | H1 to H7, H13 | D51 | H11 |
| P6 | A8 | D5 | R4 | D34 | A23 | D63 | A12 |
| P12 | R9 | D8 | R13 | D42 | M4, A18 | D70 | A21 |
| P15 | A9 | D13 | R7 | D47 | X2, X4 | | |
| P17 | H2, H6 | D15 | R18 | D48 | M5 | | |
