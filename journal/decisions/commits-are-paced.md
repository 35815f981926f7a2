# Token buckets leave senders time between commits

## The problem

A message is refused if, during its sender's round trip, a commit closes the window or nine commits of any kind pass. Only
requested removals were spaced. On `e5c4575`, one member that sent a valid rejoin every 30 ms kept every message out for as
long as it liked. `sequencer/tests/rules/pacing.rs` shows the same for policies, rotations, and adding and removing one's own
devices, against a sender with a round trip of 500 ms.

## Options

Only the last was built. The others fail on paper.

- **A rejoin does not close the window.** The rejoiner could not read what is then sent under older epochs, and the other three patterns remain.
- **Pause commits when senders are being refused.** It costs nothing until it is needed, and suits any round trip. But it is a control
  loop whose input an attacker supplies, by posting stale messages, and it does not stop the flood of commits that everyone must process.
- **A limit for each person alone.** Enough people together still close the window all the time.
- **Token buckets for the group and for each person.** `desk/pacing.rs` has the table.

The leader learns what a commit does only after judging it. So the group's bucket is charged afterwards, and the pause
follows the commit. No request has to be classified or refused, and the queue stays first come, first served.

Removals take no token. A long stream of them is spaced by 600 ms instead of 200, which is as much as fits the goal of one second.
Removing one's own devices is charged to the person even when the bucket is empty, and the debt stops the additions that
would supply more.

## Bytes

With commits paced, the worst attack left was 33 devices of one person posting messages of 127 KB, since each byte is sent to every
member. So a person's messages are charged by size times members (`desk/fan_out.rs`). Commits are not charged by size: in a
decayed tree of 8,000 an honest rotation has 650 KB, and would silence its author for minutes. They may hold no padding instead.

## What it cost

Honest storms stay inside the buckets' bursts. These are single runs at `700baea`, on a 32-core machine that ran nothing else (load 9). The figures in brackets
are from before any of this, at `e7424be` on another machine of that size.

| | Removal wait p99 | Rotation wait p99 | Other groups' excess p99 | Median encryptions from 100 s on |
|---|---|---|---|---|
| `storm.toml` | 0.75 s (0.85) | 2.9 s (3.0) | 16 ms (19) | |
| `storm.toml`, seed 21 | 0.72 s | 2.7 s | 13 ms | |
| `decay.toml` | 0.75 s (0.71) | 0.8 s | 15 ms (17) | 27 (26) |

Two tests made commits faster than a person now may, and wait between them. A client that commits without asking is told
`QUEUED` or `OVERLOADED` after a burst of 32.

A queue of rejoins now moves at one a second, where it moved at one a round trip. At first that kept every other change waiting behind it, so up
to eight others go between two rejoins.
