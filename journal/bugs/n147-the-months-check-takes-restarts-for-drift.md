# The month's check takes recovery from restarts for a rise in latency

Bug: N147

Found by: a run of `make month`; by whom is not recorded.

Fixed: the first and last five days now have the same restarts. See [the end](#the-fix). What comes before that was written earlier.

## How it showed

At `a224c38`, `make month` kept every promise and failed with "p99 latency has risen from 541 ms to 770 ms". p99 was 385 and 406 ms on days 1 and 2, and 430 ms or more on every day after the first restart, even on days with no fault.
[All the runs are listed with the earlier ones](../runs/the-eased-checks-were-looked-at-again.md#why-p99-stays-up-after-a-restart).

## The cause

When a region's relays are killed, its devices connect abroad. Each tries its own region again after 22.5 to 37.5 s (`ABROAD_MS` in `device/src/connection.rs`). By reading, one that reconnects within 30 s of the fault still shuns
its own relays, and so begins that wait again. These timers are not accelerated. A day takes 20 s and a region is struck every 30 to 60 s, so from day 3 on there are devices abroad on every day.

The shards' leaders were home about 9 s after a kill, when the region's relays had almost none of their 900 devices. They had about half after 35 s, and nine in ten after 55 s.
These are the failed run's delivery waits, by whether the sender or the recipient belongs to the region that was last struck:

| Time since that fault | p50 and p99 if either does, ms | If neither does, ms |
|---|---|---|
| Up to 10 s, with the 2 s before it | 275, 1,542 | 126, 403 |
| 10 to 25 s | 328, 798 | 121, 348 |
| 25 to 42 s | 242, 754 | 121, 326 |
| Later | 152, 604 | 122, 323 |

Before any fault, p50 was 126 ms and p99 391 ms. So only the struck region's devices wait longer. Three runs with altered conditions agree:

- After a single kill, p99 was 1,100, 754 and 614 ms, and then 377, 348 and 319 ms.
- With the month's faults ending on day 28, days 32 to 35 had 336 to 373 ms, against 393 and 418 ms on days 1 and 2. Neither age nor twelve faults left a lasting rise. The disks were in memory, and p99 stayed up between faults all the same.
- With devices built to try their own region after 3 s, p99 was back at 377 ms on the day after a single kill.

The check compares medians of five days that are not alike. Days 1 to 5 have two days before any fault, so their median is the best of the three that follow one. Days 31 to 35 have two kills, and a third at their very end.
Whether the ratio is above 1.25 is then a matter of chance.

## What was tried

The build that tries after 3 s passed the unchanged workload and check, in one run with the disks in memory. We did not keep it. It would fit the product to the workload's clock, and no promise names the time to come home.
It makes ten times the dials to a region that is dead or [full](n109-a-full-relay-lured-devices-home.md), and brings all of a region's devices back to its restarted relays within 1.5 s, where now they spread over 15 s. We could not try that at full size.

The sound repair is a workload whose first and last five days have the same faults. We have not made it, as this check has been eased after a failure before, and a new one would need runs and a review of its own.

## The fix

Region 2's restarts now begin on day 1, and not on day 6. So the workload has one more fault, and the check is unchanged. Devices also come home sooner, since [relays refer them](../decisions/relays-compare-delays.md):
on the day after a kill, p99 is now about what it is before any, so the extra fault does not raise the baseline.

These runs are of an optimised build of `414cbc7`, on a shared machine with a load of 100 to 380.

| Workload | Phones late to act, at p99 | Median p99 of days 1 to 5, and of 31 to 35 | Result |
|---|---|---|---|
| Old | 1.6 s | 418, 614 ms | **Failed** on p99, and by a stall of 24 s |
| Old, with disks in memory | 4.5 s | 745, 557 ms | **Failed** by a stall of 35 s |
| New, likewise | | | Stopped half way, as its threads waited for a CPU 20 times as long as they ran |
| New, likewise, ahead of all other work | 3.2 ms | 397, 385 ms | **Passed.** The longest stall was 3.4 s. |

So the stalls came of starvation. No finished run lost anything. The old workload was not run ahead of other work, so it may pass by the referrals alone.

## The test

`days_that_only_repeat_one_recovery_are_no_rise` in `checker/src/report/days.rs` repeats the failed run's days 3 to 5 after each of the workload's kills, so nothing in it grows. With the old kills it failed.
