# History crosses once: each relay keeps its region's shards, and a group's readers share an edge

## The problem

In [the peak's drain](../runs/the-peak-with-failures.md) a relay sent its peers 85 MB/s for the 96 that it sent to devices. A keeper is chosen for each segment, so twelve runs in thirteen were on a neighbour.

## The design

Every node has each segment in memory as it is stored, so it keeps those of its region's shards on spare disk. With fifteen relays, `stragglers.toml` then took 0.08 bytes between relays for each byte of history, where it had taken 0.80.
A relay sends the readers of a long backlog to one edge, within a bound on that edge's load.
