# A group is one log, and the log is the only acknowledgement

*Figures here are from the load model and from reading other systems, not from running Hawser.*

## The problem

At Harborline's peak 61% of deliveries go to devices that were offline when the message was sent.
So catching up is the larger job, and cannot be a side door. And the forks reported against other
MLS services do not come from their ordering servers picking two commits. They come from the step
after: a commit decided in one write and published in another (Wire, Air), a live stream moving the
cursor past a commit that a fetch had not yet brought (XMTP), a Welcome overtaking its commit
(Marmot), a "wrong epoch" that might mean a lost race or a lost answer (Air).

## Options

| | Storage for 30 days | Paths to a device | What "saved" means |
|---|---|---|---|
| A queue for each device | 64 times 39 TB | one, but written once per reader | all the copies were written |
| A log for each group, and a reply to each request | 39 TB | the log, and replies | the reply says so |
| **A log for each group, and no replies** | 39 TB | the log | the record is there |

## The choice

Messages and commits share one numbered log. One entry holds a commit, the proposals that it cites,
its Welcome and its GroupInfo. A device has one cursor, and push is just a read that has caught up.

The first design had the leader answer each request, and remember its answers so that a retry could
be given the original. Writing the protocol down showed that this buys nothing:

- The sender follows the group anyway, and its gateway learns of the commit in the same frame that
  would have carried the reply. Its own record arrives no later than a reply would.
- A reply can be lost while the record survives, so the client needs the path through the log in
  any case. With no replies there is one path, and it runs for every message, so it stays correct.
- A deposed leader's "no" can be wrong: the entry that it refused may be sitting in another node's
  log and be committed later. A client that acts only on the log cannot be misled by that.

So a repeated Post is dropped in silence, and refusals are hints that save a timeout.

## What it costs

A sender downloads its own ciphertext again, one extra delivery in 25. We kept the whole record
rather than a short echo: every reader then gets the same bytes, encoded once, and a phone restored
from a backup can see that a record under its name is not one that it sent.
