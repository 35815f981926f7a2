# A keeper holds whole segments as plain files, not runs in fjall

**Problem.** Most deliveries are catch-up, and should not cross an ocean. The design gave each shard one
keeper a region, with runs in `fjall`. But the stream index already turns every read into a segment, an offset
and a length, which leaves a key-value store nothing to look up.

Both were measured (commit bd127f4, `cargo bench -p hawser-archive --bench keeper`): 4 GB of 15 MB segments in,
the last 2 GB kept, random 10 KB runs out. Three runs on a busy machine, page cache warm.

| | Write a segment | Its CPU | Read a run |
|---|---|---|---|
| One file a segment (without our block checksums) | 17-23 ms | 16-21 ms | 3.7-3.8 µs |
| `fjall`, bulk ingestion, rising keys | 37-61 ms | 15-17 ms | 8.2-10.2 µs |
| `fjall`, values apart | 34-56 ms | 22-29 ms | 8.7-10.3 µs |

We had guessed that `fjall` would cost several times the CPU. It does not, and either is fast enough. Files win
on simplicity: a kept copy is a fragment of a one-row code, so the same code writes, checks and serves it; there
is no recovery, no background thread and no dependency; and a simulator needs no second disk.

Keepers are chosen for each segment, not each shard, so a hot shard's reads spread over the region. A keeper was
at first filled only at the seal and emptied at a restart, which [has changed](a-region-keeps-the-night.md). Older reads go to the fragments and into the reader's memory,
where a flood of devices shares one fetch a node. Filling keepers from such reads is not built.
