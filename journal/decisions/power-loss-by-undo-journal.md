# Power loss is an undo journal in a preloaded library

**The problem.** Killing a relay leaves its unsynced writes in the page cache, so a relay that never synced
would pass every `kill` test. `power_loss` must lose them, `restore` needs a disk as it was, and `past_days`
needs the relays' clocks moved. All of it must work without root, and with no switch in the relay.

**Options.** Only the last was built; the others were weighed on paper.

| | Against |
|---|---|
| A storage trait with a lossy test double | It tests the double, and misses what `raft-engine` does by itself. It is a switch in the product. |
| `dm-flakey`, or a file system on a loop device | Needs root. |
| A FUSE file system | Needs `/dev/fuse`, and puts a process in the path of every sync. |
| Truncating each file to its synced length | `raft-engine` allocates files ahead and reuses them, so its writes are overwrites. |
| **An undo journal, by `LD_PRELOAD`** | Blind to mappings and raw system calls. |

Before each change to a file, the library appends the old bytes to a journal; after each sync it notes how
much of the journal that made safe. A power cut undoes the rest, newest first. Its blindness is guarded: a
file with contents that the journal never heard of stops the run. The planted `skipped_sync` is caught as P1,
and the same workload passes without it.

A synced 4 KiB write took 78 to 93 µs of CPU with the library and 63 to 103 without (three runs each, on a
busy machine). It is not loaded unless the workload needs it.

**`restore` came free.** We meant to freeze the relay and copy its directory, but the victim is not known in
advance (it is whoever orders a group by then), so that would have frozen every node. Instead an image is a
hard link to each file plus the journal's length. Undoing all that was not safe at that length gives the
old disk, and power loss is the case where the length is "now".

**Silence.** A killed process's sockets are reset at once, which tells everyone. So a node that loses power is
only frozen, and is killed when it is due back. The proxies hide even that until a peer writes.

**A wrong guess.** We assumed that relays would follow a moved clock at once. They go by the median of
their clocks, exchanged in heartbeats, and set-up covers days between two of those. Messages meant to be
29.9 days old were dated 35, expired, and showed as a false P11. The load generator now waits for the agreed
time whenever the error could exceed a day or reach the retention limit.

**Not modelled:** unsynced directories, and torn or reordered writes. The first was tried by hand. Three relays under load, each on ext4 on a loop device, had their file systems shut down together without flushing the journal, 14 times.
No log was found damaged, and all 21,276 acknowledged messages were read, in order.
