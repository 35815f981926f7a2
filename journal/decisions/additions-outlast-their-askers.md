# An addition outlasts its asker's connection

## The problem

`minority.toml` with seed 418800217 stalled for 29.7 s, and 31.0 s when run again, against a goal of 5. The fault had no part in it. In the
warm-up, 24 s before the fault, device 7519 asked to add 7568 and went offline 85 ms later. An addition took three round trips (Claim, Ask, Commit), so
nothing was committed. The joiner's sends waited for the asker's return, the first of them for 72 s.

We checked whose fault that is. The format seats a joiner at the scheduled instant "whatever the system answers", and a stall counts every
sender that stays online. So the generator and the checker are right. It is also what a person would expect: add someone, and pocket the phone.

Nor is it rare. In the plans of 1,000 seeds, an asker leaves within 0.5 s, which is the median addition's wait, and its joiner would then wait
for over 5 s, in 26 runs of `minority.toml` and 97 of `failover.toml`.

## Options

| Option (only the last was built) | Why not |
|---|---|
| Ask for the turn while claiming | It saves a round trip of three. This asker had time for none. |
| Send an MLS Add proposal at once | It needs the key package, so a round trip, and it dies with its epoch. |
| Let the relay add, or the joiner commit itself | Members would have to take the relay's word for who may read. |
| **A signed request that leaves with the Claim, as a [removal's](removals-are-warrants.md) does** | |

The leader keeps the request, unread. If its asker has neither committed nor joined the queue after a second, the leader checks it, and hands it to
the next holder of a turn, or finds one. The usual addition costs one more signature and one more Ask, in the Claim's frame. No rule for commits
changes, as the holder adds in its own name, and an old relay or client passes over the new fields.

## What a lying relay could do with it

An old Removal can only shut someone out. An old Addition could let someone in, so it has to end more surely.

- **Offer it again after the device was removed.** A member acts on one only if it has seen every commit since, and none removed that device. It
  remembers 16 removals, in memory. One that joined or restarted later passes.
- **Refuse the Claim, and have the device added after the asker was told "no".** Even an honest relay could, in a race. An expiry would rest on the
  relay's time, and a cancellation can be withheld. So the signature covers the asker's leaf key, and the asker commits a new one before it reports
  a refusal. A failed addition thus costs a commit. At first it gave up after six refused commits, and said "no" all the same; now it goes on trying.
- **Empty a device's shelf through other members,** which a hostile member could too if holders claimed for themselves. They are given the package that the asker claimed.

The simulator caught what that brought, before it shipped. An asker came back with its Claim unanswered, after the device had been added and removed,
and repeated the Claim for a second wish. It got the spent package, and the Welcome would not open. A commit that adds a device now ends any open Claim for it.

## What a review found

Each was shown by a test before it was mended.

- **A leaf key can come back.** A joiner's is that of its key package, and a relay may offer the package again, in a reseat or when the asker is
  added again. An Addition that had been reported as refused was then made. A reseat, or the asker's removal, now voids it too.
- **A newcomer could spoil eight turns,** while a revocation halted the group. Being revoked as it waited was enough, so such a one is now dropped. For any
  other cause, additions ride on only one turn of an epoch. Keeping them off every removal's turn would have let a run of removals starve them.
- **The committer pays.** A member could have another commit its additions, or fold its proposals, until that person was over the quota in every
  group. One who has used half is now given neither. Charging the asker would be fairer, but the log does not say who that was.

## Measured

That seed now stalls for 2.6 s. [reliability.md](../runs/faults-under-load-up-to-0-1-0.md#under-load-on-one-machine) has the other runs.

## What remains

The joiner still waits for the asker if the request never reached a leader, as when it was made in an outage and its asker left before the end; if the
leader fell in that second; or if nobody who may add is online. Logging the request would cover only the second, at an entry for every addition.
