# A cluster has one phase

## The problem

Whether a cluster had its directory was decided in several places, by two tests. Enrolment knew of `await-restore`, and invitations, backups and `status` did not: see [XO4](../bugs/xo4-an-invitation-defeated-an-awaited-restore.md) and KA30.

## The rule

A cluster is awaiting a restore, restoring, or open. Each node works that out from what it has applied. The wait was at first only each node's own file, which [was wrong](../bugs/wo5-an-emptied-node-opened-a-cluster-that-awaited-a-restore.md), and is now logged too. Until it is open, it takes no request from a device and no order that reads or changes the directory.

The plan was to check that where entries are proposed. But a proposal returns nothing, its callers count it as made, and the sender needs a refusal. So it is checked where requests come in, again when their signatures have been checked, and where orders come in.

Decrees are still taken. A cold start in the middle of a restore needs them, and a restore only adds to them.

## When a restore begins

Devices, links and invitations are taken to come from the lost cluster if they are dated before the restore. So it must be dated after them all: see [RR3](../bugs/rr3-a-restore-could-be-dated-before-its-backup.md).

| Option | Why not |
|---|---|
| Wait until the relays' time has come | An operator whose laptop is five minutes fast would wait five minutes in an outage |
| Move the log's time on, by any amount | It never goes back, and devices would expire by one machine's wrong clock |
| Go by the file's date alone | It is by the clock of the machine that made it, which may be behind the lost cluster's, or years ahead |
| **Move it on by up to ten minutes, and otherwise refuse** | Chosen |

The time is the latest of the backup's device lists, the operator's clock, and the file's date unless that is over ten minutes ahead of that clock. After a step, the log's time stands still until the clocks reach it, as it does when they are set back.

A backup of a cluster whose time was far ahead can be restored only under clocks that are as far ahead.

## Two million people

The same file of 2,000,000 people and 100,000 groups was restored into three relays on one machine of 32 cores, by this code and by `598afa08` in turn. Other work held the machine at a load of 85 to 325, so only the CPU times compare.

| | Wall time | The command's CPU | Each relay's CPU |
|---|---|---|---|
| This code, three runs | 92, 92 and 125 s | 25 to 27 s | 57 to 66 s |
| `598afa08`, two runs | 71 and 140 s | 25 to 26 s | 61 to 64 s |
