# Even lists, leaps of the clocks and successions were checked

An independent check of `bc9f4268`, on 2027-01-09, with `f1688e7b` as the control. It found no loss, leak, fork or wrong answer.
**One bound on stalls broke in three runs of four, and in one of the control's two.** The machine had 32 cores and a load of 70 to 300.

## The promises

| | Promise | Verdict |
|---|---|---|
| 1 | What is acknowledged outlasts any minority, also one with old or empty disks | Held |
| 2 | Each epoch has one commit, and its members derive the same secrets | Held |
| 3 | A removed or revoked device reads nothing later, and nothing is accepted under its keys | Held |
| 4 | Every member gets each message once and in its sender's order. A refused one never appears | Held |
| 5 | Files are as safe as their messages, and relays hold no plaintext | Held |
| 6 | Writes go on while a majority is up | **Too slow on four relays, when the machine was starved** |
| 7 | A change of the nodes and a cold start finish, and lose nothing | Held |
| 8 | A recovery code ends the old phones, and the new one gets their groups | Held |
| 9 | New: a message reaches everybody who had enrolled or recovered when it was written | Held |
| 10 | New: a wrong leap of the clocks expires nothing. What is sent during a true one gets its whole period | Held |
| 11 | New: a member follows all its groups, whatever `limits.subscriptions` is | Held with a lowered limit |
| 12 | New: a deferred succession ends after the upgrade, and nobody removes the heir meanwhile | Held |
| 13 | New: an even list outlasts one machine that is resumed with its memory | Only read |
| 14 | New: a late supplier serves a victim, and no thief | Only read |
| 15 | New: relays refuse a blocked person's additions. A name picks no request. Older devices are refused, and lose nothing | Not checked |
| 16 | New: an upgrade holds history for 62 days, or refuses the disk. Apps say why a message waits, and who asked for a change | Not checked |
| 17 | New: the fixes to the web app, `chat`, rosters, reactions and disappearing files | Not checked |

## Recorded commands

Relays ran in network namespaces, behind a switch that delays and drops packets. Six or seven people, nearly all with several devices, used the command line to send, attach, add, remove, leave, rotate, enrol, recover and revoke.
Minorities were killed, paused, cut off in either direction, emptied and restored. Each run also split the list in half, killed every relay at once, and had a cold start.
It ended by emptying one minority, and losing another for good.

| Seed | Relays | `run_dir` | Also | Faults | Recoveries | Acknowledged | Deliveries | Verdict |
|---|---|---|---|---|---|---|---|---|
| 997158863 | 4 | Yes | | 9 | 3 | 511 | 6,019 | Held |
| 996206705 | 6 | No | | 8 | 0 | 284 | 3,574 | Held |
| 555603952 | 4 | Yes | Changes, a leap, overlaps, `subscriptions = 1` | 18 | 2 | 979 | 12,219 | Held |
| 461789697 | 4 | No | Changes, a leap, overlaps | 21 | 5 | 1,309 | 13,204 | Held |
| 591738029 | 6 | No | Changes, overlaps | 18 | 2 | 1,034 | 10,252 | Held |
| 238750506 | 6 | Yes | Changes, a leap | 16 | 1 | 767 | 9,809 | Held |

*Changes* are a `replace`, an `add` and a `remove`, each beside a kill, so the list is odd for part of those runs. In a *leap*, all clocks or all but one were 40 days ahead for most of the run, and relays had the default of not following.

**The checker can fail.** It caught all of eight doctored records: a message dropped, doubled, swapped, lost after its acknowledgement or read by an outsider, a fork, a changed file, and a recovery dated earlier.
On the control it found a real message that passed by a phone which had enrolled 30 ms before.

**Two faults were the check's own.** Its rule for promise 9 at first forgot that `leave` takes out only one device, and so flagged two records, which were judged again.
The first run of seed 555603952 ended at an error in the script, and was repeated.

## Stalls on four relays

`hawser-load` played `audit/workloads/every-fault.toml` with 700 devices, 40 groups and both transports. Its ten faults come about seven seconds apart, and were spaced for nine relays.
On six relays (seed 267230584, no `run_dir`) every promise held. These are all the runs on four, in order, with seed 293361768 and a `run_dir`:

| Build | Phones' lateness, p99 | Delivery, p99 | Verdict |
|---|---|---|---|
| `bc9f4268` | 627 ms | 25.9 s | **P2:** a stall of 27.7 s while a majority was up |
| `f1688e7b` | 142 ms | 6.8 s | Held |
| `bc9f4268` | 25 s | 58.2 s | **P2 and P14:** 50.0 s |
| `bc9f4268`, disks in memory | 605 ms | 44.6 s | **P2:** 25.2 s |
| `f1688e7b`, disks in memory | 1.6 s | 21.5 s | **P2:** 26.0 s |
| `bc9f4268`, disks in memory | 124 ms | 8.7 s | Held |

No run lost anything. The verdict follows the lateness on both builds, and every run is far above the 10 ms beyond which [it measures the generator](../../docs/load.md).
In the first, a relay took 6 s to open its log, so two of the four were out at once. So starvation suffices to break the bound, with or without this round's changes.
These runs do not show whether an even list's further round trips make it worse: at a like lateness the new build was the slower. **Repeat them on a quiet machine.**

## Where features meet

- **A leap, with restarts.** On four relays every clock leapt 40 days, all relays were killed twice, and two were emptied in turn. When the leap was wrong and mended, nothing had expired.
  When it was true and confirmed late, the messages, files and Welcomes of the time between could still be read 29 days later.
- **Successions.** A group of 0.1.0 lost its admin under `f1688e7b`, which deferred, and all was then upgraded. The named heir became the admin in four scenes: she had replaced her phone, a member tried to remove her after a relay was emptied,
  her removal was queued before the upgrade, and a newcomer committed first.
- **Many groups.** ST1's script holds with 61 groups and a limit of 20. A run at the real limit ran out of time before its verdict. In it, `groups` took 70 s to list 4,200, beside another load.
- **A late supplier** now keeps seals for a device that is removed, for which the relay notes no silence. By reading, a thief gains nothing, as that answer is sealed to the gap's anchor. No test has both.

## The changed tests

Every test, check and script that was changed or deleted since `f1688e7b` was reviewed: the changed ones by their differences, and most deleted ones by their names. These are **less strict, though the feature remains:**

| Test | What it no longer holds |
|---|---|
| `at_ten_times_what_the_links_carry_goodput_never_dips` (`b6e60d23`, after the commit that was run) | It passed, and now expects to fail. The mean must exceed 90%, but a dip of any depth passes. It should get a floor, such as the 74% that N613 admits, until the dip is mended |
| `capped_links.rs` and `relay_load.rs` | They time an entry from its logging, not its proposal, with the same bounds. So the wait for confirmation and its pacing, which an even list now adds to every entry, has no bound there |
| The test that a minority which excuses a gap is accused | It demands a gap, and no alarm. That is a protection given up for JE2, as SECURITY.md says, but Q170 in the audit's list still promises it |
| The simulator, `hawser-load`'s shim and the audit's clocks | They all follow leaps, which is not the default. On real relays only three tests in `clocks.rs` have the default, and none under load |
| GE2's script | It has one scene in place of three, and no longer reaches a deferred state. The client's tests do, with a simulated relay |
| `every_promise_holds_when_backlogs_are_suspended_and_connections_stall` | Its predecessor also asserted that its path was reached. This does not |

These are sound:

- **`e53f3ce3`** waits for a precondition that the test already stated, and changes no assertion. But its loop has no limit, and these snapshots never hold a waiting reservation, which is the design's new state.
- **N515's test** (`eeb4248b`) has 20 seeds in place of 200. It was an expected failure that stopped at its first miss, and those 20 include the two that missed, so it is stricter.
- The tests of reading ahead, of blocks that devices enforced, and of waiting for older devices went with their features. K12's test of the default survives in `sent_ahead.rs`.
- Four expected failures became passing tests (N44, JE2, JE4 and SD4), and SE3's were replaced. One is new, for a part of X3. The simulator's rules for exits are stricter.
- HD2's script now expects the upgrade's refusal, and then gives the disks room, as the promise has changed.

The audit's list says that no row is deleted or weakened. D144 is gone, and D141, D142, D192, Q109 and Q130 were rewritten with their features. L6 is out of date, and promises 9 to 11 were given no rows.

## Not checked

Promises 13 to 17, and anything beyond seven relays or 700 devices. No machine was resumed with its memory, and no browser was run. Only `hawser-load` dropped unsynced writes.
