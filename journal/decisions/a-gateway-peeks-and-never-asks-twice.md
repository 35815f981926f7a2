# A gateway peeks, and never asks for a page twice

**The problem.** At the peak, devices that lacked a few records waited for over 100 s to send ([XP4](../bugs/xp4-one-missed-message-waits-behind-every-backlog.md)). Their records were in their relay's memory, but a gateway has 32 MB of reads under way, and the rest queue.
After 10 s it also gave up each read and started another, while the reader kept the first. So pending reads grew by a whole window every 10 s. On one device, a short backlog waited for a long one ([XL6](../bugs/xl6-a-send-waits-for-another-groups-backlog.md)).

**The rules** are in `gateway/reads.rs`, `gateway/opened.rs` and `edge/reads.rs`.

| Rule | How |
|---|---|
| Lateness shrinks demand | A read keeps its room until it is answered or withdrawn. One that fails pauses for 0.2 s, doubling to 3.2 s. A refused ranged read doubles its wait to 8 s |
| What is in memory waits in no queue | A read that finds no room is first made as a *peek*, which is answered at once. Peeks have a window of 4 MB |
| A waiting user goes first | A device lists such a group however little it lacks. Its read has a window of 8 MB besides the shared one, and is hastened if it had begun before the list came |
| The shortest of a device's open groups goes first | It holds those that lack over twice as much until its reply is saved, for 3 s at most |
| The same through an edge | A page waits in the feeder until the link has room for it, so it can be withdrawn or hastened, and a repeat finds it. Open and short pages go first |

**Options that were not taken.**

- *No window in the gateway,* leaving the queue to the history thread. Then all that is in memory is answered at once: 10,000 sessions with four pages each are 5 GB.
- *The Position says what is in memory.* That misses a subscription that falls behind later, and the recent segments, which only the history thread knows.
- *Any backlog of a few records goes first,* with no list. A device in a thousand groups would then put 30,000 records ahead of the group in view.
- *Every listed group holds the others.* A record that finds no credit is served as history, so a bot that is always writing would renew the hold for ever, and never get its backlogs. A group that has been at the head since it was listed holds others only while its page is read.
- *No repeat at all.* A relay of version 6 forgets an edge's read after 8 s, and the gateway's random test loses answers. So the node is reminded every 10 s. That frees no room, and both the reader and the feeder merge it into the read that they have.
  We first doubled that interval, and the random test failed at its 11 s. It costs one lookup, so it does not double.
- *Passing an edge's withdrawals on at once.* An edge could then alternate reads and withdrawals without bound. A withdrawn read keeps its room until the feeder's next sweep, in half a second. All edges are one gateway to the node, so it is passed on only if no other edge wants it.

**Cost.** While its window is full, a gateway sends two commands for a read that misses. A slow read no longer has its device referred elsewhere; only one that keeps failing does. An edge peeks and withdraws only once version 7 is in force.
The relay now learns which group is in view if that lacks any record, and not only if it lacks 33.
