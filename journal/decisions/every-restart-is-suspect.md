# A replica's id lives only in memory

## The problem

A disk put back from a backup cannot be told from a good one. Its node has forgotten votes and acknowledgements, and in
Raft one such voter can fork a log. The model finds it in four steps: node 2 votes for node 1, is emptied, acknowledges
the deposed node 0's entry, and then node 1 overwrites that.

## Options

- **Trust a disk that looks whole.** Cheapest, and wrong for exactly the fault above.
- **A restart counter on disk.** It goes back with the disk.
- **Ask a majority what this node did.** That is a recovery protocol of our own inside Raft's safety argument.
- **A new id on every start**, 48 random bits, never written as "mine". To Raft the old id has crashed for good, and a
  stranger joins by an ordinary membership change. Its proof applies untouched. We chose this.

The newcomer keeps its log and catches up as a learner. When it has reached where the leader's log ended on its arrival,
and its node [holds its share of history](ready-means-repaired.md), joint consensus swaps it in. It does not serve until the old id is gone from every shard, so a rolling restart that waits
for readiness never has two nodes out. The same rule adds and removes nodes: a member's vote belongs to whichever of its
replicas is keeping up. And since no voter survives a reboot, no vote is ever written to disk.

## The price

A restart is a loss until the swap. In simulation, with round trips of 70, 80 and 150 ms, a node served again 0.65-1.0 s
after starting (nine restarts); a real one took 1.9 s in `failover.toml`. If a majority restart together, no election is
possible, and the shard needs a [cold start](cold-starts-are-unanimous.md). With 19 of 40 lost and not yet declared dead,
one more restart stops the cluster until the operator does declare them. The restart of a process alone has since been [made an exception](../bugs/r21-a-restart-stops-a-bare-majority.md).

## A damaged log is just an old one

`raft-engine` cuts its last file at the first bad checksum, whether that is a torn write or rot in the middle. Under this
rule that is safe, but it would be silent, and would count as a whole disk in a cold start. So each write carries a serial
number, and an unsynced mark beside the log trails it by up to 200 ms of writes. A log that ends short of its mark, or
fails any checksum when it is read through at start-up, is set aside. Rot in the writes since the last mark still passes
for a torn tail, and the cut is made before the log is set aside.

## What I nearly missed

A killed process leaves writes that can be read but were never synced. Its successor would have acknowledged them without
writing anything. It now syncs once on opening. `a_restarted_relay_syncs_the_log_that_it_finds` fails without that. It came from writing down the simulated disk's
fault model.
