# The long checks before 0.2.0

They had not run since edges, collectors and the new cold start. All ran on a shared 32-core machine at a load of 100 to 430, on the optimised programs of `a7310dc6` unless a row says otherwise.
**None found a loss or a fork, and one found a leak.** Most failures were of scripts that the product had outgrown.

## What ran

| Check | Result |
|---|---|
| `audit/run.py`, seed 145939870 | 19 of 20 held. `revocation` and the stricter `readiness` held once mended. |
| `all.sh`, but for the two below | 654 statements held, and R21 and PD3 showed. Every other failure is in the next two sections. `weather.py` and `melee.py` first lacked `nft`, and then held. |
| `attacks.sh` | All eight held. |
| `insiders.sh` | Nine of eleven held, at `944f7701` in a dev build. The other two are below. |
| `audit/bugs/run.py` | B7, F11, V4 and VB5 still show. Of 44 scripts of fixed bugs, 42 held, and HE2's once mended. We stopped C1's after 600 s, with two of its four cases held. |
| The simulator, in a dev build | 876 fresh seeds, and then 2,040 with the stricter excuses: 600 plain, 300 with edges, 200 each of `--people`, `--direct`, `--hostile`, `--upgrade` and `--small-disks`, 100 of people on edges, and 40 crowds. None failed. |
| The eleven patches of `crates/cluster/mutants` | Each applies, and is caught by one to nine of the collectors' nine tests. |
| 18 fuzzers, for a minute each at `5ea15864` | Only `conversations` found anything. They ran 3,000 to 1.3 million inputs each. |
| `cargo deny` 0.19 | Licences and sources pass. The advisory database could not be reached. |

**Not run:** the scripts that need an earlier release or the bindings, B14's among them; the soaks of overload, the log and the archive; and `scripts/mutants`, whose four patches apply.

Every known issue names a test or script that is expected to fail, but for [N516](../bugs/n516-changes-waited-over-a-minute.md), which no longer shows and is closed.

## Failures that were not mended

| Check | First | Again with that seed, and little else of ours running |
|---|---|---|
| `slow-voter`, seed 83394270 | Sends stalled for 57.7 s, and changes waited for up to 67 s. The phones were 4.4 s late to read at p99. | It held, and the longest change took 12.5 s. |
| `regions.py cut_links`, seed 323023350 | The log crossed 6.3 times, against a limit of 6. The whole case sent 3,674 messages. | 3.0 times, with 12,570 messages. The figure counts heartbeats too, which probably explains it. |
| `steady-month`, seed 739336381 | [N631](../bugs/n631-memory-grew-after-day-30.md): memory rose by two steps of 2 MiB on days 32 and 33. `verdict.py` does not excuse that. | Not repeated. |

**D100's test still failed in 4 runs of 10,** as it waited for the first alarm. That was a leak, [RV1](../bugs/rv1-a-revocation-is-known-before-its-list.md).

**A lead.** In the history of `weather.py` that we read, a `send` was refused in the moment between a device's reading of its removal and of its next seat, with a moot leave queued. That may be what is left of [N188](../bugs/n188-a-moot-leave-refused-commands.md). Nothing was lost.

## What was mended

| Check | What broke | Cause | Now |
|---|---|---|---|
| `revocation`, seed 145939870 | P9: a revoked phone missed nine messages | It was cut off just after a commit. The nine were of the epoch before, but later in the log. | The checker places a message by the epoch in which others read it |
| `weather.py` with run directories, seed 779689551, in 4 runs of 9 | P10: a hole in a sender's numbers | A queued message went on in the next seat, as [it should](../bugs/jb2-somebody-who-was-removed-and-added-again.md), and later ones were refused between the seats | A message that its sender was told is refused is excused by a removal since the last that it had seen saved |
| `roll.py`, `clerks.py`, `alerts.py` | Invitations were held | Nobody answered the cold start. So in `clerks.py` none of 40 racing enrolments could succeed, and that statement held for nothing | The operator answers, and 37 enrolled |
| `backlogs.py` | A request was named by its name | The guide now asks for its id | By its id |
| `reversals.py` | A reaction of 33 bytes was taken | The limit is 64 | 65 and 64 |
| `commands.py late_threads` | No thread started late | Commands run no destructors | It asks that a thread was held |
| `restarts.py deposed` | The message had not reached the socket | It slept for 0.2 s | It waits for the bytes |
| `insiders.sh`, D115 | The victim stored all 72 MB | Held messages are paged now, and the test's driver could not read pages | It must store and then show them all |
| `insiders.sh`, D100, in about half of its runs | The thief's new phone had a seat, and once read a message | A member that had not heard of the revocation seated it unasked, and wrote to it. That is [A25](../bugs/a25-a-captured-relay-can-revive-a-revoked-phone.md). The device that had heard added only Ana's own phone, and removed the thief's | That device does the writing, and none of its commits may add the phone |
| HE2's script | Fresh invitations were refused | The audit has relays follow every leap, so their time was 12 hours ahead | It runs on the default |
| GE4's script | It held, though VB5 is open | It bore both ids, so its failure would have passed | It must hold |

The three histories of `weather.py` that were kept pass the mended checker, and we read one against its device's timeline. The first was not kept, so a case that breaks now keeps its history.
[`doctor.py`](../../audit/doctor.py) has a new forgery at the edge of each of the two excuses.

## The checks that were looser than at `f1688e7b`

| Check | Now |
|---|---|
| The checker's offline time | It is that release's file again. [SL1](../bugs/sl1-the-checker-misjudged-absences.md)'s wait can again be overstated, which is the safe side. |
| The simulator's `HELD` | It is excused only on a link that was dialled before the operator saw every hold end. |
| Its `ROLLED_BACK` | Only for a phone that has not enrolled, on a link that was dialled before the operator saw its invitation registered. |
| The audit's `readiness` | An emptied relay serves by design. When it does, it must have applied all that any relay had before its disk was lost. |
| The people's oracle | Direct conversations are new, so it replaced nothing. The excuse now also needs the seat to have ended. |
| `an_mls_rs_member_keeps_the_roll` | Unchanged, and looser in one way: it passes over `QUEUED` for a commit. The old test needed a turn of 400 ms to outlast another command, which nothing promises. Each commit must still be logged and agreed on. |
| `backlog.spec.ts` | Unchanged, and as strict. It asserts what it did, and only its staging differs. `keeping.rs` covers a device that has saved no commits ahead. |

`make soak` had no run with edges, and now has one.

## Fuzzers

These parsers were new since `f1688e7b`, and no fuzzer reached them.

| Parser | Fuzzer |
|---|---|
| The frames that carry an edge's link, and the JSON in them. `edges` had only what is inside | `pipes`, new |
| A stored conversation's head, summaries and segments | `conversations`, new |
| `edge.toml`, and the operator's pass | `configs` |
| A commit's notes of additions and checks | `notices` |
| Stored Welcomes in their older form | `nodes` |

`conversations` found two panics on a damaged store: a message with no source, and an old summary whose size overflowed. Both are fixed, and 3.2 million more inputs found nothing. Only the device's own sealed store reaches that code.
