# Checking QUIC, packing, fetching and the roll

Someone who wrote none of these checked them on 2027-01-08, along with placement, blocking, admins' deletions and quicker failover. D200 to D218 of [the list](../../audit/promise-list.md) are new.
**No run lost, repeated or reordered a message, forked a group, or let a removed device read.** Two bugs were fixed, [N510](../bugs/n510-a-removal-raced-with-a-pause.md) and [N512](../bugs/n512-a-child-process-kept-the-logs-files.md).
TLS resumption has not been built, so it has no row.

The builds were optimised, without LTO. *Early* has QUIC, packing and placement, *middle* is `d1cd3d41`, which adds fetching, and *late* adds the roll (`cd87c933`) and failover (`2102fdea`).
The machine's 32 cores had a load of 100 to 440. Runs marked *ahead* had priority over its other work. Later changes had [a second check](#the-second-check).

## Runs

| Check | Build and seed | Result |
|---|---|---|
| `regions.py fetching`, new | Middle 542569622 | Held. The longest burst took 8.4 s. |
| The same from 0.1.0's data, keeping votes | Late 591595359 | Held, after two faults in the check. One starved relay took 28 s to be ready, which was not traced. |
| `regions.py old_disks`, from 0.1.0's data | Early 765503012 | Held |
| `transports.py bad_networks`, new | Early and middle 478272196; late 578896468, 326738228 | Held, after one fault in the check. Counters showed that each rule dropped packets. |
| The rest of `transports.py`, new | Late; `lost_echoes` 247788403 | Held |
| `roll.py`, new | A debug build of the roll, from 0.1.0's data, 738852897; late 329206749 | Held |
| `melee.py`, `weather.py` | Late 205713389, 335491203 | Held |
| `backlogs.py removals sealed_commits`, from 0.1.0's data | Late | One line **broke**: a removal by a name that 0.1.0 gave took 3.8 s. That is now part of [N241](../bugs/n241-a-removal-can-still-wait-for-a-backlog.md). |
| `load.sh pile-up` | Early 584583328; late and ahead 12428994 | Held |
| `load.sh far-behind` | Early 507768399 | Held |
| `load.sh deposed`, ahead | Middle and late 930156587; late 309544598 | Held |
| `load.sh stale-neighbours`, new, ahead | Middle 769094619; late 392572115 | Held |
| `regions.py stuck_threads cut_links` | Late 703105082, 285573549 | Held. The longest burst took 17.6 s. Ahead and side by side, it took 16.3 s at `a34cc86`, 17.1 s on the middle build and 16.2 s on the late one, which is the wait of [N380](../bugs/n380-leaders-with-cut-links-left-out-every-node.md). |
| `seats.py`; the bindings' eight tests | Late; a debug build | Held |

`load.sh` now gives half of its phones each transport. Placement met real faults in all these runs, but only the simulator judged where devices went. Nor were the bounds on a failover's time checked on real processes.

## Stalls

Without priority, three workloads **broke** the limit of 20 s on a stall with a majority up.

| Workload and seed | Without priority | Ahead |
|---|---|---|
| `deposed` 930156587 | 25, 42 and 43 s. Side by side: `a34cc86` 31 s, QUIC 34 s, WebSocket 23 s | Held, as did `a34cc86` |
| `stale-neighbours` 769094619 | 52 s | Held, as did `a34cc86` |
| `wide-regions` 382918471 | 51 s | Twice stopped at a time limit before it was judged, so its cause is **not shown** |

In the first two the phones ran 0.6 and 2 s late at p99, against under 3 ms when ahead. So starvation was their cause, and they show no regression. Starved relays cleared their backlog at only about 150 messages a second.
One removal in `deposed` took 26 s although the run was ahead. Its record was not kept, and the same seed on the late build gave 2.5 s, so that is unexplained.

## Faults in the checks

- In `bad_networks`, a device that was held to QUIC had not fetched its Welcome when UDP was cut, and so refused to send. All now read their groups first.
- `regions.py` counted a stall of 0.1.0, from before the upgrade, against the first fault. The messages' times showed that.
- It also compared 0.1.0's JSON with this version's, whose commits have more keys. It now checks that each old key keeps its value.
- At first `lost_echoes` often cut the link before any post was logged, and passed. It now fails if none was.

## Tests that changed since `a34cc86`

Most changes only follow a new signature or the packed forms, and two expected failures became plain tests. No workload was changed. These are the rest.

| Test | As strict? |
|---|---|
| `backlogs.py removals` | It had **weakened** unchanged, as a removal now stays for its backlog, and four cases met devices that had caught up. Two now have fresh devices, and two follow a command that is killed once it reports. A case fails if its device was not behind. |
| `balance::tests` | Three tests that moves come to rest were **deleted**. They are restored for the new rule, which takes up to 45 s and not 20. A slow relay now gets devices back, and relays that differ by a tenth now move some, both by design. |
| `a_region_regains_its_votes_though_every_leaders_way_out_is_too_thin_for_the_load` | **Weaker**: the region now catches up, so the test no longer shows votes without that. At half the width it still catches up. At a quarter it regains no votes, and writes stop for over a minute once another region is lost, but so they do at `a34cc86`. Not restored. The test of the way in keeps the premise. |
| N330's expected failure | Moved from three times the links' capacity to ten. The plain test at three now bounds the least goodput, but for one seed of the 19. |
| `a_snapshot_of_over_a_gibibyte_arrives` | Narrower: it feeds parts to the download, and no longer passes through a lane. |
| Random histories, the simulator's diary, two tests of declining | Yes, for the new rule: a decline is excused only if its owner declined that request. |
| Referrals | Yes, for the new rule: a device may now be sent abroad. |
| Lists of people; `those_who_can_be_added_are_though_another_cannot` | Yes. Someone with no device can now be added, so they use another cause of failure. |
| `hoards`, `lag` | Yes. A Removal is larger, and a lagging leader now gives the right turn without waiting. |
| `a_relay_that_lacks_one_shard_serves_the_rest_for_a_while_if_links_are_full`, which is new | It now looks 2 s after the relay has fallen behind, and not 5 s after the load. |
| The checker's waits | Yes. Devices on a `[[link]]` are left out of them, but no earlier workload has one. |
| Hostile relays and the attacker's wiretap | Yes, but they ask for whole Records, so they try no packed one. |
| All tests of the command line | They now use QUIC. `transports.py`, the proxies' tests and the browser's keep WebSocket in use. |

D63 now lets an admin delete, and L27 to L29 are new limits. N131 and N144 left the list when their expected failures passed.

## The second check

Another tester checked `23d02773`, which adds quicker restarts, chunks, clerks, rosters, successors and a wider flight. D213 and D219 to D224 are new. The load was 20 to 360.
**No run lost, repeated or reordered a message.** [N514](../bugs/n514-a-command-aborted-as-it-exited.md) was fixed, and [N515](../bugs/n515-a-regions-failover-exceeds-its-bound.md) was later.

| Check and seed | Result |
|---|---|
| `clerks.py`, new, from 0.1.0's data: 877567695, 224936025, 822787946, 323509306 | Held. The roster was killed 18 times. |
| `transports.py chunked_commits` 437691423 and `fast_senders` 163327315, both new; `bad_networks` 811841629 | Held. `read --all` of 120,000 messages took minutes beside `notify`, on a busy disk. |
| `regions.py old_disks` 881585333, from 0.1.0's data | **Broke** by N514, and held with its fix |
| `regions.py fetching` 457984209, `roll.py` 235997518 and `backlogs.py sealed_commits`, from 0.1.0's data | Held |
| `restarts.py` 369915469 | Held, but for the control of `deposed` |
| `melee.py` 561788037, `weather.py` 637962681 | Held |
| Audits `revocation` and `islands` 927823359; `power-cut` and `readiness` 503381263 | Held |
| `load.sh deposed` 271486144, `far-behind` 390334239, `stale-neighbours` 17765465 | Held |
| `load.sh wide-regions` 382918471, over QUIC | Held twice, without priority. The first build was from about the same commit. |
| Audit `restless` 927823359 | **Stalled** for 70 s, with phones 8 s late. Side by side, it stalled for 48 s and `a34cc86` for 41. Held when ahead. |
| `load.sh pile-up` 169308020 | **Stalled** for 41 s, with phones 0.8 s late. Held three times when ahead. |
| `hawser-sim failover`, 40 seeds from 295129070 | Four **broke** their bound, which is N515 |

**`pile-up`'s longest changes are slower than at `a34cc86`,** which no checker judges. Ahead, with that seed and either transport, a join took 88 s against 7, and a removal 68 s against 42.
That repeated in three runs against two, so it is not the machine. Its cause was not traced, and no other seed was tried.

Nothing showed that a download resumed and did not begin again. A relay that serves while it lags met only the workloads' ordinary faults. No log was large enough to reach the new bound on snapshots.
The new checks had faults of their own: two reused a group's name, and one took "cancelled" for a wrong refusal. They were run again with the same seeds.

| Test, since `de039c77` | As strict? |
|---|---|
| `regions.py` | Yes. Only 0.1.0's own bursts go unjudged, and every old key and value is still compared. |
| `bad_networks` | Reading the groups first eases nothing. Timing delivery to a follower is stricter than timing the acknowledgement, but no sender with a lasting connection is timed now. |
| `restarts.py deposed` | It had **weakened** unchanged: over QUIC its control saw no message. Its sender now uses WebSocket, and the control holds. Nobody else has checked that edit. |
| `a_region_regains_its_votes_though_its_way_in_is_too_thin_for_the_load` | **No.** It is now N470's expected failure, so no passing test keeps that premise. |
| `at_ten_times_what_the_links_carry_goodput_never_dips` | It now passes, against a higher capacity, but with one seed of the 19. |
| `a_flood_waits_behind_everybody_elses_messages` | Yes. 0.45 of the corrected capacity is the same rate as 0.6 of the old. |
| The tests of dialling past silent nodes, and of a clerk's handles; `backlogs.py removals` | Stricter |
| The tests of replicas and flights; `seats.py` | The same |
