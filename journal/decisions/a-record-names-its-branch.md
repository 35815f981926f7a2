# A record names its branch, and no date decides

## The problem

Only devices can tell that every relay was put back from a backup. Until `598afa08` a device's stamp was lost if its time fell between one leader's last entry and the next one's first. That takes a restored log whose first entry has the true time. Since the cluster stopped following leaps of its clocks, it has the backup's time instead, and catches up later, inside one leadership. So [a backup of 2 to 24 hours went unnoticed](../bugs/xc1-a-rollback-of-over-two-hours-was-never-noticed.md), and so did [a restore under a slow clock](../bugs/xo9-groups-never-froze-under-a-slow-clock.md).

## The options

A model of random rollbacks under any clocks, from the review of `598afa08`, had 22,546 lost stamps.

| Rule | Missed | Format |
|---|---|---|
| Intervals between leaders | 8,560 | |
| Also an interval for each long step of the time | 5,261 | None |
| A branch for each cold start | 0 | Version 7 |
| A branch for each leadership | Not modelled | Elections are frequent, so the list would soon forget old ones |

The second and third are both built. Long steps serve the stamps that name no branch: those made before the upgrade is finished, and a 0.2.0 device's stamp of the record at which it entered.

## The design

The cluster already draws a mark at each cold start. A leader whose log has no branch for the latest mark logs one as its first entry, and a restarted node serves only after that entry. A tag is 20 bits of branch and 44 of MAC, so stamps keep their shape and old devices carry them.

A stamp on a known branch is lost if it is later than that branch's last entry. One that fails the MAC is lost, and proves nothing. One on an unknown branch may only be ahead of this node, so the node puts the cursor off, and the leader logs the stamp. If the branch is still unknown at that entry, it is lost.

## What attacking the model's rule found

- **The model's time rises with every entry, and a log's does not.** After clocks go back it stands still, so a lost record had the same time as the last that survived. The first random test here failed on that at its fifteenth seed, across a change of leader. Now a leader moves the time on by 1 ms after each batch, and as it begins. Those steps are paced by the monotonic clock, or a pulse of zero would run the log ahead of the wall.
- **The branch must replace `Lead`, and not follow it.** Otherwise the old branch ends at the new leader's time.
- **A new cluster's mark is zero.** An id taken from the mark alone would be the same in every cluster, and a foreign stamp would pass as current. Ids are drawn under the shard's key.
- **A leader may have yet to hear that version 7 is in force.** A branch in its log is taken as proof of that.
- **`Entry` had a time and no tag.** Its tag is worked out from the branches, as stored checkpoints have none.

## What it costs

A stamp of the current branch is believed without its MAC, as a forger harms only herself. Any other costs one or two HMACs, where only one inside an interval did before. A cold start adds about 35 bytes to a snapshot, and 4,096 are kept. None of that was timed.

## What is left

- Two restores of one image draw the same id once in 2^20, and then only times tell them apart.
- A batch that outgrows 64 KiB is cut in two, and both parts can have records of one millisecond. A backup that ends between them hides the loss of those records, and of no later one.
- Disks from before `finish-upgrade` cannot log a stamp that names a branch. Unless an interval covers it, its device waits until the upgrade is finished again.
