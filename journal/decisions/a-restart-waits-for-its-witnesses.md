# A restart waits for whoever could have removed somebody

## The problem

After the loss of every disk, a backup brings back the directory, and no group's log. An admin must be able to continue a group in one step, and that must bring back nobody who was removed.

An earlier attempt, which was never merged, had the admin's phone make a new group from its own roster. Its testers took that phone offline, removed somebody from another, and saw the restart seat that person again. It did so whether the removal came before the backup or after. They also found that messages queued in the frozen group stayed there unnoticed.

## The options

None of the rejected ones was built. Each fails on a case that can be written down.

| Option | Why not |
|---|---|
| The admin's roster, with a warning | It is the fault above |
| That, less whoever the backup lacks | It misses every removal after the backup |
| Seat everybody, and let members who know better remove people | The stale admin's first message is readable before any of them connects |
| Wait for a majority of the members | The one device that knows may be in the minority, and those who were removed count towards it |
| Take the roster of the highest epoch that anybody reports | A removed member reports epoch 999, with herself in it. It also lets the relays' word seat a reader |
| Seat the admins first, and let them compare notes in the new group | A removed admin gets a seat, and the right to remove the others |
| Continue the same MLS group from a member's tree | Members are at different epochs, and record numbers would be used twice |
| **Wait for every device that could have removed anybody, and let all words only subtract** | Chosen |

Every removal is known to the device that asked for it, as a commit that it has read or an intent that it still holds. So those devices are enough, and under the default rules they are only the admins'. A promotion that the restarter missed is known to the admin who made it, whose report names the next witness. An admin's device that has lost its seat keeps its last roll. Any other says how far it had read, and the restart waits for a roll as late.

Reports are merged as "the latest epoch at which somebody lacked this fact". That is one sorted list for a group however many report, and does not depend on their order. A false report can therefore keep people out, or stop a restart, and its remedy is the old one: a new group by hand. A report cannot excuse a witness, or a removed member could strike out the admin who removed her and so end the wait.

The relays grant the restart to one device by a compare-and-set before any group is made, so the loser of a race has nothing to undo, and `Create` is unchanged.

Queued messages fail with a reason, and are not carried over. Replies and reactions name records of the old log, and a stale member cannot tell a removed admin's group from a true one.

## Going on without a witness

At first, revoking a witness ended the wait for it, in silence ([BR1](../bugs/br1-a-restart-misses-an-unwitnessed-removal.md)), and nothing else did ([KA20](../bugs/ka20-where-anyone-may-remove-a-large-groups-restart-waits.md)). Only the last of these was built.

| Option | Why not |
|---|---|
| Give the group to an heir once every valid device has answered | In a model of 20,000 histories that ended every hang, and raised the leaks from 3 to 42 |
| A flag such as `--force` | A script would give it at once, and nobody would have seen the people |
| Show the restarter's own roster | It has people whom the backup has already ruled out |
| **The relays send what they would permit, and the user confirms a number that is a hash of those people** | Chosen |

The device then seats nobody outside that list, whatever the permit says.

A group with no admin left needs an heir too. That an admin has gone is taken only from the directory, or from admins' own reports, as a member who could say so could take the group. The heir may herself have been removed, and her own confirming is then worth nothing. So each member's device also holds its messages until its user confirms her.

What a member's device carries into the new group is of two kinds. Restrictions, which are queued removals, leaves, declines and people seen to go, hold as soon as the new id binds the old one. The name and the user's consent pass only on the relays' word, and only to a founder who had a place.

## What stays unknowable

- A removal or a leave after the backup that only revoked devices, devices enrolled since, or ordinary members who have yet to connect have seen. The restarter is told if a witness is among them. Such a member's device holds its own messages as it enters. That check covers those who came no later than it did.
- Whether an admin was removed after the backup, if her altered app speaks before the admin who removed her. Members who read that removal do not take her group as the successor.
- A valid device that was removed while its owner stayed is not added. But if it came by a later invitation than her others, the new group's roll takes it to be due a seat. The relays [no longer offer it one](../runs/trying-to-break-backups.md).
- People who joined after the restarter's last epoch are not added, and the name is the restarter's.

## The backup

`0cac4d30` merged a backup into whatever the cluster held, and so needed rules for lists that had diverged. Restoring only into an empty cluster deletes those. But phones dial all the time, and an empty cluster would enrol one whose invitation is still valid, revoked or not. So with `await-restore` an empty directory turns every device away. At first it did so without that file too, for devices that had been enrolled before, but then an operator who founded afresh saw them dial for ever. If the file is forgotten and a device enrols, the restore is refused, and the disks must be emptied again. From the first step to the last, all Hellos wait.

The authority signs the file, so a restore checks one signature and not three for each person. The backup is one relay's word, as a snapshot is: checking signatures would not show a revocation that it had left out.

Last-resort key packages are saved, or a restart could seat only those who had connected since.

Restoring an account's endings without having the leaders acknowledge them was a mistake: no restored device's new key packages were then confirmed. The test on real relays found it.

## Two million people

[`examples/backup.rs`](../../crates/cli/examples/backup.rs) made a file of 2,000,000 people with one device each, and 100,000 groups of 100: 2.40 GB. It was restored once, into three relays with three shards on one machine of 32 cores, which other work held at a load of 140 to 190. The build was the `dev` profile. The file and two relays' data were on a `tmpfs`, and the third's on a disk.

| | Wall time | The command's CPU |
|---|---|---|
| `admin restore` | 103 s | 35 s |
| `admin backup` of the result, which had as many accounts and groups | 61 s | 28 s |

The two relays that were measured each used 64 s of CPU up to the end of the restore, and 4.3 GB of memory at most. Each of the three had 2.3 GB of data, and no leader changed. No device was connected, and the load of two million reporting their frozen groups was not measured.
