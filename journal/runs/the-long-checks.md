# The long checks

They had not run since edges, collectors and the new cold start. All ran on a shared 32-core machine at a load of 100 to 430, on the optimised programs of `a7310dc6` unless a row says otherwise.
**None found a loss, a leak or a fork.** Most failures were of scripts that the product had outgrown.

## What failed, and why

| Check | What broke | Cause | Now |
|---|---|---|---|
| `revocation`, seed 145939870 | P9: a revoked phone missed nine messages | It was cut off just after a commit. The nine were of the epoch before, but later in the log. | The checker places a message by the epoch in which others read it |
| `weather.py` with run directories, seed 779689551, in 4 runs of 9 | P10: a hole in a sender's numbers | A queued message went on in the next seat, as [it should](../bugs/jb2-somebody-who-was-removed-and-added-again.md), and later ones were refused between the seats | A message that its sender was told is refused is excused by a removal since the last that it had seen saved |
| `roll.py`, `clerks.py`, `alerts.py` | Invitations were held | Nobody answered the cold start. So in `clerks.py` none of 40 racing enrolments could succeed, and that statement held for nothing | The operator answers, and 37 enrolled |
| `backlogs.py` | A request was named by its name | The guide now asks for its id | By its id |
| `reversals.py` | A reaction of 33 bytes was taken | The limit is 64 | 65 and 64 |
| `commands.py late_threads` | No thread started late | Commands run no destructors | It asks that a thread was held |
| `restarts.py deposed` | The message had not reached the socket | It slept for 0.2 s | It waits for the bytes |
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
