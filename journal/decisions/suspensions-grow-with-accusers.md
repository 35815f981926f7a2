# A suspension doubles with each accuser

## The problem

The author of a commit that half a small group reported as unreadable could not commit for an hour. A report cannot be verified, so two people could do that to
anyone in a group of five. The hostile simulator found it: seed 800666 at `5f0ef7d`, one of 1,200.

Reading the rule showed a second way, which takes one person. When a rejoin is reported, the author of the commit before it is suspended too, as its GroupInfo
may be at fault. So a member could poison a rejoin of its own, and the honest members' true reports would suspend an honest person.

## What cannot be had

To the relay, three liars and one honest committer look the same as three victims and one poisoner. Whatever wait it gives the one, it gives the other.
The only choice is how much a given number of accusers may cost.

## Options

Only the last was built.

- **A short limit for everyone.** A group of 8,000 takes 13 s and 6 MB a member to recover, so a poisoner that may commit every few seconds stops it.
- **A limit that grows with each accusation.** Each liar can lead a reseat a day, so three can make it grow three times at once. It is also short at first where poison costs most.
- **Letting others vouch for a commit.** One accomplice would then clear any poisoner, and bad path secrets leave honest members who can read the commit.
- **A time that grows with the accusers.** Their number is both the strength of the evidence and the size of the harm, and it is what liars find hard to raise.

| Accusers | 2 | 3 | 4 | 5 | 7 | 10 | 13 or more |
|---|---|---|---|---|---|---|---|
| Suspension | 2 s | 4 s | 8 s | 16 s | 64 s | 8.5 min | 1 hour |

The two suspects of a rejoin share the reports. A short suspension never replaces a longer one, such as an operator's.

## That alone let a poisoner stop the group

We expected the rate limits to contain a poisoner once its suspension had ended. They did not: 2 of 1,500 hostile seeds failed that pass with the hour
(3100328 and 3100902). Suspensions come with reseats, and the victims soon had none left. The poisoner then got eight commits between any two rejoins, which the
queue gives to other changes, so the fifth victim waited over 10 s. A third seed, 3101197, failed with the hour too: one victim, too few for a
suspension, was cut off again after each rejoin before it could make its addition.

So each reporter's rejoin now holds the reported author for 1.5 s, which covers the group's pause of a second and a round trip. The holds chain until the last victim is back.
A person can cause one hold between two of the author's commits, so three liars cost at most 4.5 s. Holds are the leader's soft state.
All three seeds then passed, as did ten others in which an honest person had been suspended.

## What it costs

A poisoner in a group of four can now strike every few seconds where it was once an hour. Messages and its removal still complete, but each strike is a gap. Once
each victim has led its reseat for the day, they rejoin one by one, and members that are offline miss messages. A group of two was always so.

Five liars in a group of eleven, or sixteen in any, can still hold up an honest person for longer than the simulator's bound of 10 s, and so can one who poisons a
rejoin that ten people report. The simulator draws at most three hostile people in a group, and few large groups, so it says little about that.
Closing it needs a report that the relay can check, or a way for a suspended person to have others commit all of its changes.
