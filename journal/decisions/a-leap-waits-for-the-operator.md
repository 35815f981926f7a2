# A leap of the clocks waits for the operator

## The problem

[The agreed time](clocks-must-agree-at-one-moment.md) outvotes a wrong minority, but one bad time server reaches every node. Two clocks of three were 40 days ahead for four seconds, and
a message under a minute old expired unread ([SE3](../bugs/se3-the-clusters-time-stayed-ahead.md)). A log's time never goes back, so invitations were born expired from then on.

A true leap looks the same from inside: a cluster that was off for days, paused machines, or clocks that were behind and are put right.

## Options

Only the last was built this time.

| | Why not |
|---|---|
| Follow, and run at half speed afterwards | It was built once, and caused [HE1, HE4 and HE6](../bugs/he1-slowing-the-time-broke-three-things.md). By then the history is gone |
| Follow, but hold back expiry | History, files, key packages, invitations and devices' terms each need a hold, and the log's time stays ahead for good |
| Stop until the operator speaks | A bad time server would stop the cluster |
| Follow a leap that has lasted | A time server can be wrong for longer |
| Have each node *vote* for its own estimate after a leap | A restarted node has no estimate until it has applied its log. Two of three would vote for the wrong time meanwhile, and the third would log it |
| **Have each node decline to follow the result** | |

## The choice

A node keeps the latest time that it can account for ([`trusted_time.rs`](../../crates/relay/src/trusted_time.rs)): the logs' time, the last agreed time that it followed, or the operator's word, plus the time for which it has run or been suspended since.
If the agreed time is over two hours beyond that, the node goes by its own figure. A leader has applied its log, so it always has one, and nothing new is stored.

That state is [a doubt](doubted-time-is-logged.md), as when a slow clock dates the log, so records that are dated early are kept longer. No other reader of the time had to change.
The cluster's own dates, of its list and of cold starts, are capped by the node's figure too. Otherwise a cold start under wrong clocks would refuse links for 40 days.

The word is the time by the operator's machine. `confirm-time` refuses unless that agrees with the nodes.

## Small leaps, and clocks that nobody has looked at

At first each leap of under two hours was followed, and `start` and `resume` gave their machine's clock as the word. Both erased unread messages ([XK1](../bugs/xk1-leaps-of-the-relays-clocks-of-under-two-hours.md), [XK2](../bugs/xk2-hawser-start-and-resume-confirm-their-own-machines-clock.md)).
The two hours are now a token bucket. For the commands, only the last of these was built.

| | Why not |
|---|---|
| Never take a command's clock | A laptop's federation would date messages wrongly every morning |
| Take it if nothing expires by it | A clock that is 25 days ahead passes, and five days later a message of five days expires. And once a federation is 30 days old, every night fails |
| Take it, and hold sweeps for a day | The log's time never goes back, so the loss only comes a day later |
| **Date by it, and age no history by it** | |

A node that takes such an *offer* has each shard log the span that it skipped ([`skipped_time.rs`](../../crates/sequencer/src/state/skipped_time.rs)), and sweeps go by the time less those spans. A device's clock after a power cut is an offer too.
Terms cannot be treated so, as devices check them by the log's dates. So an offer is declined if it takes over half of what is left of any term, or over a year.

## What it gives up

- After a true leap with no cold start, messages are dated early and credentials expire late, until the operator acts on the alert.
- Leaps of two hours in all are followed, and two more after each restart, though history does not age by those. The logs of an idle cluster may be an hour old, so the margin cannot be much less.
- A wrong clock that is offered still puts the log's time ahead for good, and ends invitations and key packages early.
- A federation that `hawser start` runs for an hour a day keeps history for 24 times as long.
- Until the upgrade is finished no span can be logged, so an offer is taken only for under a day, and history ages by it. `hawser start` [goes by the log's stops](../bugs/zh5-start-on-a-folder-of-0-2-0-dates-messages-early.md) instead.
- While it doubts, a leader dates entries by its own monotonic clock, less any step of over 500 ms. That is never beyond what a majority shows.
