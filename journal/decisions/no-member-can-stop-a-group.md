# No member can stop a group: bound what is handed on, and let a removal stand alone

## The problem

The leader hands one member's bytes to another: Removals, proposals and additions all ride on somebody else's commit. It
checked little of them, on the ground that the committer must judge them anyway. Two attacks on `e5c4575` used that.

- A Removal could name one member and 26,000 invented devices. With 27 of those waiting, every honest commit was too large,
  for good. With 32, the departure record outgrew a frame, and its readers lost their connections and so all their groups.
- An Add of a device that never enrolled passed the committer's checks and failed the relay's. The committer was benched, and
  the proposal was handed to the next.

Reading the scheduler with that in mind showed more. Each has a test that fails on the code before `4d283c1`.

- The bench was by device, and a person may have 64. Stalling on each in turn starved a removal for the 30 s of the test.
- A device kept its lease while its own removal waited.
- Each revocation that came during a turn had that turn's commit refused.
- A Welcome could be padded, so that the newcomer's Entry might not fit a frame. A policy could be so large that only
  its author's GroupInfo fitted.
- A false report earned a reseat's lease, about 15 s at 8,000 members, and removals waited behind it.
- A suspended device could commit anything while it had a Removal waiting.

## Removals

| Option | |
|---|---|
| Every target must be a member now | An admin's Removal races other commits. An attacker could void it each time by having one of its devices leave. |
| Every target must have been a member at the Removal's epoch | It needs the ended memberships, and an old member can still pad with thousands of them. It bounds no sum. |
| A budget for all waiting warrants, beyond which Removals are refused | Whoever fills the budget blocks their own removal. Revocations cannot be refused at all, and 16,384 of them can outgrow a frame. |
| **Proportion, and batches** | Chosen. |

A Removal may name twice the members that it adds to those who are going, and 64 more. So all of them together are linear in the
group. A Turn or a departure record carries at most 1 MiB of them, and the group stays halted until the last batch is committed.
Nothing is refused for what others have asked. `append` also refuses any record that would not fit a frame, which no
known input reaches.

Batches have one trap: a Removal counts only while its asker is a member. A device that is going can ask for no more, so
keeping Removals in order of arrival, with revocations last, never removes an asker before its request. Our first draft
replaced a member's growing request in place, which broke that order. It now goes to the back.

A commit may leave departures for the next if it removes all that its turn named, adds nobody and keeps the policy. That also
ends the race with a stream of revocations.

## Proposals

A worker now validates each Propose against the tree, and the leader checks its additions against the directory and the
group's room. Two things cannot be settled then: the membership tag, which the committer checks and skips, and whether an added
device will be revoked before the commit arrives. When a commit is refused, the leader checks again the additions that it
handed out. If one has gone bad, its author is benched and the committer is told "not now". Going by the directory, and not
by the reason for the refusal, means that a hostile committer cannot get anybody blamed.

Validation can have holes, as it had. So it is not what removals rest on: once a turn with removals has failed, every later one in that
epoch carries nothing else. It goes to a removal's asker first, then to people who have not tried, and leases overlap more and more.

**Should even the first turn carry nothing else?** That is simpler, and no proposal could then delay a removal at all. It is
`HAWSER_RIVAL=removals_alone` in `b730063`, removed by `76e6c6b`. Here is `storm.toml` with its own seed and with seed 21, one run each, on
a 32-core machine that ran nothing else (load 9 to 12). The chosen schedule is at `700baea`.

| | Removal wait p99 | Rotation wait p99 | Uploads per rotation |
|---|---|---|---|
| Goal | 1 s | 10 s | 3 |
| **A removal's first turn folds proposals** | 0.75 and 0.72 s | **2.9 and 2.7 s** | **1.01 and 1.01** |
| A removal is always alone | **0.60 and 0.55 s** | 3.6 and 3.9 s | 1.64 and 1.81 |

Both meet the goals. The rival ends epochs whose proposals have already been collected, so they are made again, and rotations take a
third longer. We kept folding: every storm would pay for the rival, and what it saves is one lease when a proposal does harm.

The leader also used to hold an epoch while it validated a commit, and a commit of thousands of Adds takes seconds, valid or not. A removal now
waits half a second for that, and then its commit races the other. An honest bulk addition can lose that race, and is made again.

## Suspensions

A suspension now covers all of a person's devices, or 64 of them could poison a group in turn. The quorum that suspends someone was half
the devices while reports counted people, so a member with 24 spare devices in a group of eight could never be suspended. Both now count people.
That also makes a false accusation cheaper where honest people have several devices, so an operator can lift a suspension.

## Operators

A halt with nobody online is normal and can last for days, so an alert on halted groups would be ignored. The alert is on
groups in which a sender is being refused. We considered a command that resumes a group without its removal, and left it out: the
removed device could read what follows. The operator can suspend a person, or revoke the departing device, which replaces a
doubted warrant with the authority's.

## What the simulator found afterwards

Three of about 800 hostile seeds failed at `60d5f9a`.

- Seed 800310: a commit was refused for good, since a second Turn had added removals, and a copy of it was then taken. That refusal
  rests on the leader's soft state, so it is now "not now".
- Seed 800299: on slow links each holder's late commit cut short the next holder's turn, and one phone lost three turns so, going to the back each time.
  It now has the first turn of the next epoch.
- Seed 800666 failed: an honest person in a small group was suspended, so their rotation waited for an hour. Two attackers' false
  reports were enough for that there. A suspension now [grows with the number of accusers](suspensions-grow-with-accusers.md).

## What is left

SECURITY.md lists it. Left-out proposals still count against a committer if they come from six people, since the leader cannot
tell a bad membership tag from a spiteful committer.
