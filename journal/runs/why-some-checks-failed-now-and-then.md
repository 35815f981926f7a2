# Why some checks failed now and then

Thirteen checks had each failed at least once with no cause given. Most left no evidence, so each row keeps what was shown apart from what was not.
The new runs are of `5af2dfa2` and `ea738072`, on 32 shared cores at loads of 30 to 740. No limit was changed.

| | Check | Known | Not known |
|---|---|---|---|
| T1 | `make soak`, hostile seeds | [K8](../bugs/k8-a-strangers-groups-can-exceed-the-quota.md) is fixed. N78, N85 and N148 are open, and a fresh seed can meet them. | A seed takes another course on other code, so neither old seed can be traced. That the second was N85 is inferred. |
| T2 | `talking.spec.ts` | [Traffic got through Chromium's emulation of being offline](../bugs/t2-a-browser-that-was-offline-sent-a-message.md). A proxy has replaced it. | Whether the first failure was the same. |
| T3 | `hawser-sim failover` | It was the product: stalled relays referred devices to each other. N515 is fixed, and 120 seeds then passed. | |
| T4 | `load.sh wide-regions` | [Shown by halving its processor time](../decisions/where-a-stalls-time-goes.md#why-wide-regions-stalls-on-a-starved-machine): relays are killed faster than they get their votes back, which is R21. | It was not traced again. It held at `5af2dfa2`. |
| T5 | `load.sh pile-up`, `deposed` and `stale-neighbours`; audit `restless` | `restless` was [LD1](../bugs/ld1-the-checker-blamed-the-relays-for-a-seatless-wait.md), a fault of the checker. `deposed` reported a change of 54 s where no finished one took over 47 s, and with LD1 fixed both its failing seeds held, with phones 7 ms late. The same seeds and build stalled for 24 to 71 s in four runs whose phones were 0.1 to 0.9 s late. Beside two of them, `414cbc76` stalled for 87 and 95 s. In the one that was traced, the log never stopped: two senders in the busy group waited through six faults to their leader's region. [PD5](../bugs/pd5-the-checker-counted-a-wait-after-a-removal.md) can lengthen any such figure. | Why those two got no message in between the faults and the removals. Whether the earlier stalls were LD1, PD5, R21 or this. |
| T6 | `load.sh slow-voter` | It is N230, which is open: 18.3 to 21.6 s, against 20. `verdict.py` names a stall of under 23 s in that workload so, and nothing else. | |
| T7 | Audit `readiness` | Its premise failed: repair ended too soon. Repair goes by the clock, but the scene waited for a disk to be copied and for 60 answers from the relays, however slow. It now waits the 3 s that it meant to. | That is from reading. The failure has not recurred. |
| T8 | A total power cut | A cold start makes about fifty syncs in a row, and [syncs of 250 ms made it take 16 s](the-relays-redesigns-were-checked.md). | Whether the disk was that slow in the run that failed. |
| T9 | Audit `crowd` | It judges the tree's cost from a fixed time on, and repair takes commits. Two runs that failed had made 80 and 90, and three that held 131 to 146. | Why there were fewer. Starved processors are likely, and were not tried on purpose. |
| T10 | `tight_disks.py crashed` | Five of nine relays are left, so one that lost its votes would stop them all. It held at `5af2dfa2`, and prints the status if it stalls. | Whether one did. It has never recurred. |
| T11 | `removed_victim.sh`; D100 in `insiders.sh` | They can meet X3 and A25, both of which have been narrowed and are open. The first held in one run at `5af2dfa2`. | How often they fail now. `verdict.py` names neither, as their output cannot tell those bugs from a new loss. |
| T12 | `make month`, `steady-month` | N147 and [PD2](../bugs/pd2-the-month-took-key-history-for-a-leak.md) were faults of the checks. `steady-month`'s p99 is still too noisy for its limit: one message to the largest group is 2% of a day's deliveries. In a run that failed, the medians of each five days were 1,260, 467, 631, 442, 664, 606 and 713 ms, and p50 was level. | The rise to 25 s. A sound check of p99 there needs more messages a day, and was not built, so it can still fail by chance. |
| T13 | Controls of `restarts.py deposed`, `backups` and `make mutants`; N430's test | By reading, the first needs a pause that is shorter than an election timeout. The second needs a history in which a copy skipped an epoch, and the third can meet N148. N430's test reads the real clock. | None was changed. The controls fail when they show nothing, but N430's test still passes then. |

`make month`'s workload was run once, in a debug build, and its phones were 11 s late at p99. No cost was still growing, but it **failed**, naming P1 to P5, P7, P9 to P12 and P14.
Deliveries waited for up to ten of its days, so an absence of 29 days became one of over 30. Three groups were traced. In one, the missed messages were over 30 days old when they were asked for.
In two, a device learnt over 30 days late that it had been removed, and put that at the epoch after its last. Each epoch that was examined had one commit. The run must be repeated on a quiet machine.

## Others that were traced

| Check | Cause | Now |
|---|---|---|
| `restarts.py flurry` | Probably [PD1](../bugs/pd1-a-kill-before-the-seal-cost-the-votes.md), in the relay. | Fixed. |
| `surge.sh` | [PD3](../bugs/pd3-a-surge-on-thin-links-outlasts-the-limits.md). | Open. |
| `record/checker.py` | [PD4](../bugs/pd4-the-records-checker-misjudged-a-decline.md). | Fixed. |
| `melee.py`: "never sent" | It counted one line too many in a refused command, and so struck out the sender's next message. A run that held would have had six such alarms by the old count. | It counts rightly. It also lets a repeat save a message that was refused for want of a seat, as the audit's scenes do. |
| `transports.py lost_echoes`: no post was logged | It gave the sender one second. In another run nothing came in 20 s, probably as the sender had first given up its deaf connection. | It waits for a post. A try with none is judged, and made again with a new device. |
| `backlogs.py removals`: the device was not behind | A quick machine read the whole backlog in 1.7 s. | That device's download is limited to 16 Mbit/s, with the same limits on time. |
| The same: no such group | One case used a name that the group had lost in the backlog, which is rightly refused. | It uses the new name. |
| `cold_start.py down_for_days`, with a `run_dir` | Its outage only killed processes, which kept their votes, so there was no cold start. | Its relays keep none. |
| Audit `parting`: no message of unknown fate | It times each kill by the command before. At a load of 360, none fell between a post and its echo. The seed held on a repeat. | Unchanged. |

The audit's scenes, `melee.py`, `weather.py` and `record/load.py` now leave `cluster.list_lifetime_s` unset, and their operator runs `admin resume`. They fail if she is needed after only a minority has stopped.
`hawser-load` and the other scripts still set it to zero.
