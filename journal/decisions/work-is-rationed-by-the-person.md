# Costly work is rationed by the person, and refused rather than queued

## The problem

Judging a commit takes a signature check for everything that it adds, and whether it is valid shows only at
the end. The workers took jobs in order of arrival, so a member with a few groups of its own could put
seconds of work ahead of every other group's commit. Rates did not help: they were counted for each
connection, and a new connection had a new allowance. This was found by reading, not in a run.

## Options

*Only the last was built.*

| | Against it |
|---|---|
| Limit each device | A person can sponsor devices at will. |
| A queue for each person, served in turn | A commit holds its group's epoch while it waits. A member of a large group could fill its own queue, commit there, and so hold up its own removal. |
| Judge large commits on the slow pool | Honest ones are large too, after a reseat or in a fresh tree. |
| **Refuse a person's next request while 64 KiB of their input is unfinished** | An honest person with two large commits at once waits 200 ms for the second. |

## The choice

The last. It lets one person have many small jobs or one large, and there are always at least two workers.
A Revocation is exempt, or a thief could use up the owner's share. Sponsoring stops at 64 devices, and the
meter now belongs to the device.

`SECURITY.md` has the bystanders' waits under a flood. As many people as there are workers can still
delay commits together; messages do not use the workers.

## Sizes, for the same reason

Nothing bounded a leaf, so one member could have made a tree too large to send to a joiner or to
checkpoint. The bound is on a leaf *less its certificate*, which never changes. So a tree's worst case is known
when a member is added, and no later rotation has to be refused for others' greed. It is in the engine's
credential check, not the commit rules: there it also keeps such a leaf out of key packages, where one would
have spoilt every reseat.
