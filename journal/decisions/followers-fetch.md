# A leader sends only the head of its log, and a follower fetches the rest

## The problem

[On forty VMs](../runs/the-peak-after-the-redesigns.md) a slow forwarder delayed its whole region, and a follower that fell behind was fed by its leader over one connection, and never caught up.
A region that came back took what it had missed thirteen times, which on thin links stopped everybody's writes ([N131](../bugs/n131-catching-up-stopped-the-others-writes.md)).

The simulator could show none of that, as its interface was one queue with no TCP behind it. So it got links that queue fairly and hold their senders back. With five thin links among forty, it then stalled
up to 20 nodes, of which most were healthy. Reading the code with that in hand gave three causes.

- **A leader could not see that a forwarder was slow.** It went by its own heartbeats, which are a light flow. A full link delays only the heavy ones, to the forwarder's neighbours.
- **A standby had forgotten what it was asked for.** A follower cached 256 KiB of a shard, which at the peak is 180 ms. After that the whole region asked the leader.
- **Nothing bounded what a leader did for one follower.**

## The choice

- **A follower that lacks what was logged a second ago is sent nothing.** Its leader tells it where the log ends, at each heartbeat. One that is three seconds behind on any shard is sent nothing on all of them, until none is a second behind.
- **It fetches whatever nobody is going to send,** entries and snapshots alike. It tells its peers how far it has got, they answer likewise, and it asks a neighbour that is ahead.
- **If no neighbour is, one node imports for the region.** Each shard prefers another node.
- **Each peer has one request at a time, sized to take a heartbeat.** That is the only pacing. It fills the narrowest link, and keeps at most 100 ms of queue on it.
- **Node heartbeats say how long the sender's link delays its neighbours.** Leaders pass over the worst forwarders, but only a quarter of a region, so that nobody gets over 1.3 times its share. A stall is forgotten in a few seconds, and leaders miss some turns.
  Standbys get no copies.
- **A node hands over its shards if its delay is four times the median, and 100 ms more,** for two seconds. The median is its neighbours' or the other leaders', whichever is higher. The shards go to nodes that lead none,
  and return after 8 s, then 32, then 128.
- **Raft never reads the disk.** Entries that have left memory are read on a thread of their own, for a peer or for the application.
