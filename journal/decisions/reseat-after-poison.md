# After a poisoned commit, reseat the group instead of resetting it

## The problem

The relay cannot check a commit's tags or encrypted secrets, and accepts one commit an epoch for good.
So one faulty phone can put a group in an epoch that nobody can enter. Each victim can rejoin by an
external commit, but that is one epoch each: at 200 ms a turn, 3,200 online members take eleven minutes,
and those offline miss every message until they come back and do the same.

## Options

*Only the first and last were built. The costs are calculated; `SECURITY.md` has what was measured.*

| | Commits | Offline members | New trust |
|---|---|---|---|
| Each victim rejoins | one for each | miss everything until they return | none |
| A *reset* record starts a fresh MLS group in the same log, without the culprit (the first design) | one | follow | whoever resets chooses the roster and policy, so members need rules for judging that, and for what proves a culprit |
| **One victim rejoins, then removes and re-adds everyone else in one commit** | two | follow | none |

## The choice

The last, which we call a *reseat*. It costs what a reset would, a key package and a Welcome entry for each
member, but it is an ordinary commit. Epochs stay consecutive, the transcript is unbroken, and the one rule
added is that the roster must come out the same. So a false report has nothing to seize and nobody to evict.

We also dropped evicting the culprit. Nothing short of revealing a secret to the relay proves who it was:
with a bad GroupInfo, the commit that members fail on is an honest rejoiner's. If 16 people, or half the
group, name the same epoch, its author may not commit for an hour, which leaves admins time to decide. (It is [now shorter](suspensions-grow-with-accusers.md) where few report it.)

## What it costs

- The record is about 750 bytes for each member, and every member downloads it: 6 MB at 8,000. The tree
  comes out blank and needs repair. That is why reports are rationed.
- It uses last-resort key packages, which the leader has at hand, so until members next rotate, their
  leaves are only as fresh as those. They rotate within about four hours.
- The rations were at first the leader's soft state, and a failover forgot them. They now ride in the reseat's own log
  entry. Logging them at the invitation would have let a failover use up a poisoned group's one chance for an hour.

## A hole found on the way

The relay checked that a GroupInfo *had* an external public key, not that it was usable. A poisoned commit
with a low-order point there would have left no way back at all.

## Judging a poisoned run

The checker at first called every unreadable epoch a broken promise, so such a run had no verdict, and a real loss would have
drowned in the noise. Excusing whole epochs, as for expired history, would have been simple but loose: a message of the last good epoch
can lie on either side of the poison. So senders record where their messages lie, and a device is excused
[only the records in the gap that it showed](../../docs/checker.md#poison).

We expected a bad Welcome to be the cheap case. It is not: the first newcomer to rejoin reseats all 8,000, so that those who are offline
miss nothing more. It took 10.4 s, where the other kinds took 12 to 14 (one run each, measured).
