# The fourth fixes after 414cbc76, and what is left of them

These are the commits after `5af2dfa2`.

## Independent checks

| Of | Found | Coverage |
|---|---|---|
| The record at `5af2dfa2` | JD1, JD2 | Of 388 promises, 200 held at least in part, 6 broke and 182 were not checked. Thirteen recorded runs with faults, at 0, 80 and 200 ms, confirmed no loss or fork. |
| The clients at `5af2dfa2` | VD1 to VD8 | Chromium, Firefox, the command line, Python and Kotlin. Not push during a failover. |
| The operator's tools at `5af2dfa2` | SD1 to SD7 | Not rosters, or upgrades of browsers. |
| The nodes' count, operators' keys and cold starts, at `ea738072` | FD1 to FD5 | FD1, FD2 and FD4 came with those fixes. |
| The fixes to seats, paging and the daily check, at `211d478a` | GD1 to GD4 | Not captured relays, spoilt commits or browsers. |
| The fixes to relays at `e6414bd8` | HD1 to HD4 | N470's fix was undone, and SD4's cut back. Not N44's. |
| The fixes to blocks and clients at `e6414bd8` | DD1 to DD11 | Not CD4, or blocking in the web app. |
| The last fixes, at `2cdb0b93` | ED1 to ED5 | |
| [Changed checks and new proofs](changed-checks-and-new-proofs-were-reviewed-again.md) | | By reading only. Its ten weaker checks stand. |

The fixes for ED1 to ED3, and the last form of DD6's, have had no independent test.

## The project's own checks

| Check | At | Result |
|---|---|---|
| `make audit` | `5af2dfa2` | 19 of 20 runs held. The other was the checker's fault (LD1). |
| `make promises`, but for `attacks.sh` | `5af2dfa2` | 578 statements held, and eight scripts failed. See PD1 to PD5, and [the causes](why-some-checks-failed-now-and-then.md). |
| The bugs' scripts | `5af2dfa2` | 31 of 37 were as expected. Three showed bugs that have since been fixed, two were out of date, and VB5 was reopened. |
| 3,560 seeds of the simulator, of seven kinds | `e6414bd8` | All passed. One hostile seed took some minutes, and we did not find out which. |

## What the fixes cost

Each bug's entry has its own. These are the largest, and none has been benchmarked.

- Every cold start waits for `admin resume`, on loopback too. A script that restarts a whole cluster must now run that, or set `list_lifetime_s = 0` (GC2, GC6, R3).
- A sender asks a majority about every member once a day, in each group that it writes in. So new devices stop sending after a day on older relays (A25).
- `hawser size` advises 10.54 TB where it advised 4.88 (SD6), and history grows to 47 days after an upgrade (SD4).
- A group is either left or shown. That ended hidden losses, but lets a thief's block count after a recovery (CD2), and brought DD3 and DD11.

## Weak evidence

- Most new Rust tests were not run without their fixes. The testers' scripts, or former expected failures, show the earlier faults.
- DD6, LC3 and some slow rows have no expected failure.
- The tests of N511, overload and K27 depend on their seeds: one byte in a report has turned them. N511's premise was reworded, so it does not pass exactly as it was.
- At a load of 300 to 600, seven of the load generator's tests failed, and one of real relays. One was traced (LD3). We have not shown that the load caused the others.
- Two of the runs of `make test` that failed met tests that fail now and then (LD2, LD4).

## Leads

- In one recorded run a device lacked one record. Its history was not kept, and 14 more runs did not repeat it. **This may be a loss,** or the checker's fault about declines (PD4).
- A device of this release may not ask about revocations if it always boots into the same date.
- A backdated block may count at once after its signer is revoked.
- IPv6 that dies after one packet may still hide IPv4 from QUIC.
- `HawserColdStartWaiting` stayed silent while relays awaited `resume` (FE2). A relay that is no member does not mask `HawserHistoryAtRisk`, as it gets no verdict (`a_relay_that_is_no_member_calls_no_history_settled`).
- Two interrupted cold starts and one old disk can leave a cluster waiting (FE3). A change of nodes can complete just as its joiners become unwritable.
- Two days after `--accept-loss` without the authority's key, sends stop, and `status` warns but exits with 0.
- Rosters also part groups' names at `|`, which the guide does not say. `@ben- come` mentions nobody. A second column headed `nighthandle` is ignored.
- `hawser-load run` panics if another device joins one of its groups.
