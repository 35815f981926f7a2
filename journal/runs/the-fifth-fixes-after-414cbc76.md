# The fifth fixes after 414cbc76, and what is left of them

These are the commits after `8c198bde`. [The benchmark](what-the-fixes-cost.md#the-fixes-after-414cbc76) has what all five sets of fixes cost in speed.

## Independent checks

| Of | Found | Coverage |
|---|---|---|
| The record at `8c198bde` | JE1 to JE6 | Of 388 promises, 257 held at least in part, 13 broke and 118 were not checked. Ten recorded runs with faults, 67 random histories and ten runs of `hawser-load` had no fork, repeat or reordering. |
| The clients at `8c198bde` | VE1 to VE8 | Not push in Firefox, or proxies. |
| The operator's tools at `8c198bde` | SE1 to SE8 | Not systemd, Docker, or upgrades of browsers. |
| The fixes to keys and seats, at `ea4ca490` | GE1 to GE5 | Not captured relays. N61's fix was undone. |
| The fixes to requests, at `ea4ca490` | DE1 to DE4 | Those of DD6, DD7, DD11, VD1 and LE2 were only read. |
| The fixes to relays, at `ea4ca490` | HE1 to HE9 | Not SD4, TE2, SE2, SE4 or SE5, and no real machine was resumed for FE1. SE3's fix was undone. |
| The last fixes, at `95ca3a0f` | EE1 to EE7 | Those of VE5 and SD4 were only read. |
| [Changed checks and the open bugs' arguments](changed-checks-and-open-arguments-were-reviewed.md) | | By reading only. |

**Every one of those tests found new bugs,** most of them in blocks and requests, and in restores. The fixes for EE1, EE6 and EE7 came last, and have had only their scripts and `make test`. FE4's and LC3's had no independent test either.
The record at `5af2dfa2` probably had no working cuts of the network, by a fault in its own script.

## The checks, repeated at `95ca3a0f`

The machine's load was 70 to 300 on 32 cores.

| Check | Result |
|---|---|
| `make audit`, seed 188791549 | All 20 runs held. |
| `make promises` | 627 statements held. Beyond the marked bugs, `melee.py` showed LE4, and `steady-month`'s p99 rose from 1.3 to 3.1 s. So it **fails.** |
| The bugs' scripts | 65 of 68 were as expected. The others were JE3's, since fixed, and those of HE7 and HE9, since listed. |
| 47 of the independent record's runs | 40 held. Two showed JE3, R21 and a fault of `known.py`. The other five are below. |
| 3,560 seeds of the simulator, of seven kinds | All passed. That is less than `make soak`, and lacks its runs of the log and the archive. |
| The 15 fuzzers, for a minute each | None failed. |
| The four mutants, at earlier commits, with 200 or 300 seeds | All were caught, two of them by one seed. |
| The 129 Rust tests that had changed, five times | All passed. |

| Run | What was flagged | What we know |
|---|---|---|
| Poison and long absences, seed 10203 | One message of 413 was undecryptable | Its reader had a spoilt Welcome, and returned 81 days later. **It is a loss,** presumably JE4's remainder |
| Storms, seed 11003 | A device lacked 20 messages; LE4 | They were sent a second after her `decline` of that group had begun. The lead of seed 9104 may be the same |
| Poison and faults, seed 11012 | Seven statements, as devices reached no relay for over two minutes after the faults | That was while the load was about 300, and they then got through. Two runs on a quiet machine had none of those. Both had a stale `groups` with no warning, as at `8c198bde`, where it was a revoked device's and the recorder had presumably cut the warning off |
| 200 ms, seed 11002 | Eight of 90 fetches of files timed out after 8 s | Not traced |
| `hawser-load` at 200 ms, seed 1201 | Sends stalled for 30 s, when two relays of five were cut off soon after two others had been emptied | Two more runs held, as did three at `8c198bde`. Not traced |

`workforce.py` had every seat and message right, but in three of its six weeks the roster reported one to four rows as problems. That was not traced.

## Weak evidence

- JE4, X3, N44 on an even list, DE2 and EE4 can lose messages, and each has a fix that was not tried.
- VE5, LE4 and some slow rows have no expected failure.
- Many new tests were not run without their fixes, among them those of SE1 to SE8. The independent scripts show the earlier faults.
- The fixes of DE1 to DE3, EE1, EE6, GE1, GE2, HE2, HE5, HE8, JE3 and VE4 are tested only by scripts, which `make test` does not run.
- Two bytes in each leaf turned two of the simulator's timed tests, so they pass narrowly (N515, N613).

## Leads

- A program that uses the bindings may abort as it exits, as in JE3.
- On a full disk, Firefox often says "Entry not found", and does not offer to open offline. Chromium evicted a device whose storage was not persisted, while the app said that nothing had been deleted.
- Restoring a clerk's device from before a roster, while nobody has enrolled, leaves its groups nameless. `#N/A` under `groups` may make a group.
- Killed commands use up the waits before an alarm about an early gap, which gave one false alarm.
- A daily check that is resumed under a frozen clock may count its stale part as fresh. A count of nodes that is dated ahead may outlast a restore.
- Blocking somebody again on a new phone, before it is seated, may bring back N490.
- IPv6 that dies after one packet may still hide IPv4 from QUIC.
- `@ben-- come` mentions nobody, and `create_group` takes the invisible names U+3164 and U+2800.
- `hawser-load run` panics if another device joins one of its groups.

## The promises at `8c198bde`

| Broken | By |
|---|---|
| P2 | R21. PD3: surge |
| P9 | JE1, JE4, each after a faulty commit or Welcome; held in every run without one |
| P14 | PD3: changes waited up to 104 s in surge; held in the recorded runs |
| D1 | R21; otherwise held in the recorded runs |
| D2 | R21, PD3; otherwise held |
| D55 | JE3 (a saved command dies of SIGABRT); no false 0 in the recorded runs |
| D57 | JE3: an undocumented code leaves the outcome unknown |
| D78 | JE1 |
| D94 | JE1, JE4; held within 30 days |
| D137 | JE3: no error is printed |
| Q29 | R21; held in the recorded runs |
| Q36 | JE5: `removed` has a wrong epoch |
| Q172 | JE2; held with right clocks |

Not checked: P13, D25, D30, D31, D49, D50, D54, D69, D70, D71, D72, D85, D86, D89, D90, D99, D100, D101, D112, D113, D114, D121, D124, D128, D129, D138, D140, D144, D149, D150, D151, D153, D205, D207, D208, D209, D211, D212, D213, Q1, Q3, Q4, Q6, Q12, Q14, Q15, Q18, Q20, Q27, Q56, Q59, Q60, Q62, Q63, Q64, Q65, Q66, Q67, Q68, Q69, Q70, Q71, Q72, Q73, Q74, Q75, Q76, Q77, Q78, Q79, Q80, Q81, Q82, Q83, Q84, Q85, Q86, Q87, Q88, Q101, Q103, Q105, Q106, Q107, Q108, Q109, Q110, Q111, Q112, Q123, Q138, Q140, Q141, Q142, Q145, Q146, Q148, Q151, Q161, Q164, Q165, Q166, Q167, Q168, Q169, Q170, Q171, Q173, Q174, Q175, Q176, Q178, Q179, Q183, Q185, Q186, Q187, Q188.
