# Trying to break backups

Somebody who had not written [backups and restarts](../decisions/a-restart-waits-for-its-witnesses.md) followed the guide with the command line, on one or three real relays, and then read the code.

## What broke

**A direct conversation forked, and confirmed messages were never read.** Ana wrote to Ben, and every disk was lost before he fetched it. After the restore he wrote to her. The relays knew no conversation, so his device made generation 0, whose id Ana held already. His messages were confirmed and never reached her. Her `restart` then waited for his conversation to end, and held up her commands that name a group.

| Option | Why not |
|---|---|
| Save each conversation's generation in the backup | It misses those that were begun since |
| Have Ana's device tell the relays | Ben may write before she connects |
| Let a device hold two groups under one id | Every store is keyed by the id |
| **Begin all generations after a restore at the time, in steps of four minutes** | Chosen. It stores nothing new |

Its price is [BR4](../bugs/br4-a-restored-cluster-refuses-an-offline-start.md). Two restores within four minutes can still share a generation. Writing to somebody while connected now continues a frozen conversation by itself, with the writer's lifetime for messages.

**Read marks and mutes were no longer shared,** by a reading of the code. The hidden group of a person's devices froze like any other, and only an order to send history made a new one. A device now replaces a lost one.

**The guide's `touch` could not work with the package,** also by a reading. It put `may-found` beside `relay.toml`, which the unit mounts read-only, and a permit that cannot be deleted counts for nothing. Both files now go in `data_dir`, as the tests' do.

**A second phone that had left, or been revoked since the backup, was seated by the new group's roll,** if it came by a later invitation than its owner's others. The roll could have inherited the spent invitations, but the old roster no longer has their grants. Instead the relays offer no seat to a device that came from the backup, unless a member has reserved its owner's place. Such a device is added by name, as a restart or an addition does. A captured relay could still offer one.

**A removal that was asked for in a frozen group was not reported** until the device next connected, so another admin's restart seated that person. The check of the promises found this, and the revoked phone. A device now reports again whenever it has somebody new to remove.

BR1 to BR5 are [open](../README.md#open).

## What held

- Somebody removed before the backup or after it stayed out, although the restarting admin had missed that. So did a member who had left, and an admin who had removed somebody and then left. A removed admin was refused, as was an ordinary member.
- Phones that their owners had revoked after the backup were revoked again by the owners' other phones, as those connected. A stolen phone that a recovery code had ended could connect again, as the guide says, and got no seat from an admin who had read that.
- A block made after the backup was in force again once the blocker had connected.
- Queued messages failed with a reason. Names, topics, rules, mutes and lifetimes were carried over.
- A restore finished although one of three relays was killed as it began. If one is down before the empty cluster is founded, the command waits.
- Cut, altered, doubled, empty and foreign files were refused, and so was a cluster that had accounts.

## Rough edges

- Repeating a restore that has finished changes nothing, and says "Restored" all the same.
- `admin status` does not say that the cluster awaits a restore. `admin backup` of such a cluster saves an empty file, and succeeds.
- `await-restore` stays where it was put.
- A member who has blocked the restarting admin is left out, and the admin is told only the device's id.
- A frozen group is listed as "in trouble", and its members read that "a relay misbehaved".

Not tried: the package under systemd, the web app, and a large backup.
