# Trying to break "seating comes before sending"

Somebody who wrote none of [it](../decisions/seating-comes-before-sending.md) read the code at `39ce2f88`, and ran `audit/promises/seating.py` on real relays: debug builds, on 32 cores with a load of 110 to 180.

| Case | Result | At `f1688e7b` |
|---|---|---|
| `roster`: 200 enrol, and the clerk sends | All get it. The send took 2.4 s | None |
| The same with `CROWD=2000` | All get it. 19.5 s, and 16 commits | Not run |
| `bot`: 50 groups and one `status`, after enrolling, recovering, and a restart of all relays | 50 each time, in under 2 s | 29, 27 and 37 |
| `ways_to_write` after a recovery: an offline queue, `--once`, `--no-wait`, a file, a restored sender, four queued changes, an open feed, `chat` | Held | Five of the first six missed |
| `linked`: WF6, a second invitation, and two used out of order | Held | Not run |
| `rules`: only admins add or post, blocks either way, a request, and five kinds of departure | Held, and nobody who went read anything | Not run |
| `unseatable`: a seat that the sender may not give | No send took over 0.6 s | Not run |
| `hostile`: 53 recoveries in a minute, and six members that connect and freeze | 100 sends in order: median 0.5 s, slowest 1.6 s | Not run |
| `no_leader`: two of three relays paused | `enrol` exits with 8, and its repeat gets the next message | Not run |
| `faults`: three senders and 123 phones, while relays are killed, paused and emptied (seeds 485219080 and 700163591) | 414 sends, the slowest 2.5 s. Each phone had just what followed its enrolment, once and in order | Not run |
| `upgrade`: disks and homes of `f1688e7b` | The old program names the versions, and keeps its queue. Upgraded, that reaches those who were due | |
| `removals`: newcomers amid 80 departures | **3 of 108 missed a confirmed message** | Not run |
| `clocks`: 2 or 60 days behind, 2 or 60 ahead | **At 60 ahead it was missed, even once the clock was right** | Not run |

[Both are fixed](../bugs/a-sender-gave-up-on-a-seat-too-soon.md). The clocks were predicted from the code. The removals were not: reading had shown that seats get no turn while a removal waits, and had missed that a turn which one overtakes was still counted.
After the fixes all 120 newcomers got their messages, 74 of them amid the removals. Every other case but `no_leader`, `upgrade` and the crowd of 2,000 ran again, and held (seed 743501927).

Not tried: the web app, a full group, one leaderless shard beside working ones, and a member that breaks the protocol. Faults struck at random, and were not aimed between a seating commit and its resend.

A linked device is not due while its parent is valid, so it misses what is written before the parent adds it. Nor is a phone whose invitation expired over 30 days before any member connected. Neither sender is told.
