# Writes do not slow down for a region with a thin link

## The problem

Two regions of three commit without the third. If its link carries less than the log's rate, its backlog grows. When another region is then lost, nothing commits until that backlog has crossed the link ([N470](../bugs/n470-a-shards-catch-up-is-starved.md)).

## What was built, in `d48b6f69`

Each leader finds how much of its log a majority would hold after the loss of any one region. If those nodes lack what was written 15 s ago, and have lost ground over those 15 s,
a token bucket holds its writes to the rate at which they take them. That ends when they are under 15 s behind.

| Rule | Why |
|---|---|
| Only messages are held, in the leader's usual queue | A removal must not wait, and nothing is refused |
| The rate falls by half at most | A minority must not stop the writes |
| Nodes that are silent, take nothing or need a snapshot slow nobody | Slower writes would not bring them level |
| A backlog that is shrinking starts nothing | A region that returns over a wide link costs no throughput |

In the simulator, with a link of 70% of the log's rate, the region stays about 20 s of writes behind.

## Why it was undone

On real relays, one thin link cut the rate to 7% ([HD1](../bugs/hd1-one-thin-link-capped-the-cluster.md)). The floor of a half was taken from the rate at which the slowing began, and a leader that holds messages back cannot see that demand has risen.
A floor that rises with the queue would not help. While demand is above the link's rate the queue only grows, so that floor would soon slow nothing.

## Not built

- **A snapshot in place of the backlog.** It is 4 KB in the simulator, which would hide the bug there. A relay's is large, and comes only after 16 MiB of a shard's log.
- **Holding all writes until the region is level.** That is the same stall, after one fault and not two.
