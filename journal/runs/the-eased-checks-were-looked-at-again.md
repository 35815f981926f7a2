# The checks that had been eased were looked at again

Nineteen checks were eased after they had failed. This is where each stands. The runs are from release builds without link-time optimisation, on a shared machine with 32 cores.

| Commit | Check | State |
|---|---|---|
| `d6edc86` | `make month`: sockets, the baseline and the planted drift | **Restored.** Sockets count again, apart from devices' live connections. p99 may be 1.25 times that of days 1 to 5, as at first, and 1.2 times that of days 6 to 10. The first planted drift is caught again. [The first limit is barely met](#the-independent-check). |
| `5c1e3d2`, `716896c` | `make month`: rises within the earlier range, and shrunk caches | **Partly restored.** Only the logs may rise within their range. The command still shrinks the caches. The defaults levelled off in one run of 60 days, below. Some devices are still away all along, which only adds work. |
| `95ae29b` | The `month` benchmark | **Restored.** Another shard is replaced each tenth day. Memory went from 3,796 to 5,444 MB, which is 1.43 times against 1.5. At a load of 60 to 190 its longest pause was 352 ms, against 50, which we did not trace. |
| `865dd77` | `losses.rs` | **Restored** by `341602e`. The log is trimmed throughout. |
| `40fb6d9` | The hostile oracle's second for each phone | [Narrowed to its cause](the-hostile-bounds-were-tightened-again.md). |
| `b7b61c9`, `c5d683f` | Its excuse for a stranded leaver, and for groups that are not accepted | Narrowed likewise. |
| `08a617d` | Its end 90 s after the removal | Narrowed likewise. |
| `ee4bc36` | Its excuse for poisoned gaps | [Their messages are owed](checking-that-poison-loses-nothing.md), apart from those of [X3](../bugs/x3-a-poisoned-epoch-cannot-be-read.md). |
| `2141037` | `hawser-checker`'s excuse for a poisoned gap | **Restored** for messages. Only the epochs may be skipped. |
| `8a6a161` | `disks.rs`, revoking on full disks | **Restored** with [N49](../bugs/n49-a-leave-waited-for-a-long-visit.md). |
| `2f012bd` | The drain in shifts | **Restored** likewise. |
| `2bb84ee` | The generator tells a joiner's device that its user waits | **Restored.** It no longer does. An idle joiner on a dead node waits for its next ping, as [the guide](../runs/faults-under-load-up-to-0-1-0.md#under-load-on-one-machine) says, and that counts in a fault's stall again. No stall has been measured since. |
| `159ed38` | `overload.toml` | **Restored** to 4,000 devices and 1,000 groups. In one run, at a load of 40, every promise held and no dial lacked a descriptor. Removals took 1.4 s at p99. The backlog was gone about 20 s after the surge, which [still misses](../../SECURITY.md#limits) the goal of 10. |
| `335d6c4`, `09df671` | The shifts of the run with faults on forty machines | **Not run again,** as we have no such machines. No limit changed, but larger shifts do make the drain easier to finish. [`flood-tide.toml`](../runs/faults-under-load-up-to-0-1-0.md#forty-relays-on-thin-links) has forty relays and no shifts, at a far smaller size. |
| `b634c5c` | The generator's users confirm groups | **Narrowed.** They confirm only a group that they were removed from and added to again, where the protocol may need that. Any other question fails the run. |
| `40cdc69` | `disks.spec.ts` | **As strict,** by reading. The relays now have an almost empty volume of their own, so 1.5 times the free space is more than the whole disk, which the test first used. `one_disk_that_something_else_fills_stops_nothing_even_across_a_restart` restarts a relay with no room at all. |
| `963ab9e` | The test of referrals | **Not restored.** Referrals were slowed on purpose, so it settles by step 80. The range that it must settle in is unchanged. |
| `d05500b` | `scripts/operate` | **Not restored.** The operations have no time limit, but the load and the checker now cover them for however long they take. |
| `6d1c4d9` | `dials_that_nobody_answers_do_not_pile_up` | **As strict.** It demands exactly the product's limit, which became five. |

## The month

| Run | Load | Result |
|---|---|---|
| `make month`, on six cores | 58 to 224 | Every promise held. **It failed,** as p99 rose from 696 ms to 1.18 s. Other work took its cores from day 25, and the median doubled from that day on. All else levelled off. |
| The same again, on eight cores that ran nothing else, with its disks in memory | 39 to 253 | Every promise held, and every cost levelled off. |
| `steady-month`, seed 544677627, on two cores | 58 to 111 | Every promise held, and every cost levelled off. |
| Default caches, messages of 8 KB, 35 days | 60 to 190 | Every promise held. **It failed,** as memory rose from 816 to 990 MB after day 30. The caches of history ended at their limits. We infer that the devices that were away for 29 days filled the one for old segments. |
| The same for 60 days, with such devices leaving on each of the first 30 | 57 to 290 | Memory was 971 MB on day 35 and 992 MB on day 60, and no cost but p99 was found to grow. **It failed** on that, and on one device's messages. |

That device came back after 29 days, was online for 5.6 s on a starved machine, and was then sent away for five more. The first commits that it had not read were 31 and 33 days old at its return, so they had rightly expired.
It showed a gap in both groups, and had a seat in both again. It also raised an alarm, as its own clock is not accelerated. The checker takes every gap in such a run for a loss. History also rose by a fifth in that run's last six days,
30 days after the machine was first starved. That fits [expiry pausing for a stop](../decisions/thirty-days-from-the-acknowledgement.md), but we did not confirm it.

## Two goals that are still missed

Each was run once, on eight cores that ran nothing else. Every promise held in both.

**`blackout.toml` stalled for 11.0 and 11.2 s, against 10,** at a load of 110 to 140. In the power cut to all, the last relay had started again after 5.3 s. Every shard had begun its cold start 2.6 s later, of which 1.8 s is
[the wait for a newer list of nodes](../bugs/r3-restored-founders-formed-a-second-cluster.md). All were ready after 0.6 s more. The remaining 2.5 s went on 4,000 devices finding a relay and sending again. So the miss is smaller than the wait that R3 added.

**`LOSSES=1 scripts/operate` had waits of 2.3 and 3.9 s, against 1,** at a load of 60 to 120. Every wait of over 0.8 s among the first round's sends began within half a second before four relays were killed, or four seconds after.
In the second loss, the shards had new leaders within 0.3 s, and the median send waited 0.54 s at worst. We infer that the rest is devices looking for one of five relays among thirteen that they know, on cores that were three quarters busy.
The goal of 1 s was set for planned changes, but 3.9 s also misses the 3 s for a failover.

## Waits of devices that have no seat

The plan may have a device act that has no seat and that nobody is adding. The generator holds that errand until the plan happens to add the device again, which used to show as a wait of minutes.
The checker now [reports that time apart](../../workloads/FORMAT.md#measuring). A wait still runs from any request that could have given the seat, so a slow or lost addition counts in full. So does the time for which one that came to nothing went unanswered.
`the_wait_of_a_device_with_no_seat_is_left_out_only_while_nobody_is_adding_it` shows both sides.

It errs towards counting. In `steady-month` it set 19 errands apart, and left waits of 65 and 91 s. Both devices had no seat for nearly all of that time, and were answered within 0.9 s of getting one.
The second's errand was queued behind its own leave, and so waited for a second seat.

## The independent check

| Change | Verdict |
|---|---|
| Waits leave out the time with no seat | **It hid one kind of wait, and was narrowed.** An addition that was slow and then ended as moot was left out of its joiner's wait, and a moot request has no wait of its own. That time now counts (`an_addition_that_is_slow_to_come_to_nothing_counts_in_its_joiners_wait`, which fails without the change). What is still left out is time in which the system had been asked for nothing. No promise is judged by it. |
| `audit/check.py` on restored devices | Stricter, by reading. It used to excuse every epoch that such a device skipped. |
| `overload.toml` | It is byte for byte what it was before `159ed38`. That includes 30 removals, where the smaller version had 80. |
| Open files, the peak and the ratio in `days.rs` | Each only adds ways to fail. The baseline of days 1 to 5 was not forced out by the promise, which is that day 30 costs what day 1 does, so it is judged again. |
| The generator's confirmations | Stricter, by reading: it confirms in some of the cases in which it did, and in no other. |
| `963ab9e` | It stays. The pace was lowered on purpose by `00d89b5`, and no promise names it. |
| `d05500b` | It stays, by reading. The operations had no limit of their own, and the change only keeps the load and the checker going until they end. |

By a second reading, the changes that came of this check only lengthen waits and add ways to fail. The new test of a moot addition was seen to fail without its change.

**The month was not run again for that check.** By their recorded days, the one run above that passed would still pass, but barely: 754 ms against 606 is 1.24 times. [The run at `25c4218`](thirty-five-days-on-real-relays.md#by-day) would fail, with 836 ms against 549.
In both, p99 rises with the first restart and stays up on days that have no fault. That rise [has since been traced](#why-p99-stays-up-after-a-restart).

**The loss in the run of 60 days is [M2](../bugs/m2-one-expired-record-cost-all-the-rest.md),** whose description has been widened. The device missed messages that had not expired, behind commits that had, so the checker was right to report it.
That run's p99 shows no drift: it went from 664 ms on day 22 to 56 s on day 25, and was 786 ms on day 60. It says nothing for or against the promise.

## Why p99 stays up after a restart

Devices stay abroad for about 30 s, which is a day and a half of the workload's time. [N147](../bugs/n147-the-months-check-takes-restarts-for-drift.md) has the evidence. These are all the runs that were made for it.
Each had eight cores to itself on a busy machine, and release builds of the relays at `a224c38`. Every promise held in each. Only the first is `make month` as it stands, and it was not run again.

| Run | Disks | p99 by day, ms | Result |
|---|---|---|---|
| `make month` | Shared with five builds | 385, 406, 1,560, 688, 541 on days 1 to 5, and 844, 532, 860, 598, 770 on days 31 to 35 | **It failed,** as p99 rose from 541 to 770 ms. All else levelled off. |
| Eight days, with one kill on day 3 | In memory | 369, 344, 1,100, 754, 614, 377, 348, 319 | Too short for a verdict on costs. |
| The month, with no fault after day 28 | In memory | 393, 418, 1,210, 762, 459, and 467, 340, 336, 373, 360 | Every cost levelled off. |
| The eight days, with a debug build of the generator whose devices try their own region after 3 s | In memory | 356, 344, 1,080, 377, 356, 393, 377, 434 | Too short for a verdict on costs. |
| The whole month, with that generator | In memory | 377, 410, 1,160, 319, 348, and 803, 352, 762, 406, 393 | Every cost levelled off. That change was not kept. |
