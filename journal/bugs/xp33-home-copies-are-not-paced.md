# A crowd that reads home copies delays the log

Bug: XP33

Found by: the script of [XP1](xp1-a-crowd-of-readers-collapses-a-sound-cluster.md), run again with home copies.

Open: On thin links, a crowd that is catching up still delays every send by 1 to 3 s for a while.

**How it showed.** In one run the crowd cleared in 41 s, where it had taken 60. But the mean wait for a quorum was 4.8 s in the worst ten seconds, where it had been 1.2.

**Cause.** Only what relays fetched from each other was paced. History from a relay's own disk, or from its memory, met only the write limit, whose floor is far above a thin link.

**Fix, in part.** All history that gateways and the feeder send shares [one pace](../../crates/archive/src/pace.rs), by the same rule as the fetches. Its floor is 128 kB/s, or the log's own rate.
Pacing only the reads of home copies was written first, and dropped, as it leaves out memory.

Each cell is the mean wait for a quorum in the worst ten seconds, in runs on a quiet machine.

| The crowd reads | Before | A first pace | **Now** | The last backlog, before and now |
|---|---|---|---|---|
| Home copies | 3.8 to 6.6 s | 3.7 to 4.1 s | 1.2, 1.9 and 1.1 s | 37 to 45 s; 39 to 50 s |
| Memory | 3.6 to 6.9 s | 4.0 to 4.7 s | 1.6, 2.6 and 2.5 s | 29 to 39 s; 34 to 40 s |

The first pace had a floor of 256 kB/s, took the delay under twice that for noise, and missed the history that left with live records. Those were mended together.

**What is left.** There is no limit until a queue has stood, and by then the devices' sockets hold seconds of the link.

**Tried.** [The pace always had a limit](../tried/history-to-devices-starts-slowly.patch), which began at 512 kB/s and grew by a fifth in each review that found the link idle. In one run of each from memory, on a busy machine, the worst wait for a quorum was 1.5 s with it and 1.0 s without.
The last backlog took 39 s against 34. It would also slow every large backlog's start on a wide link, so it was undone.

**XP1's crowd,** with its groups ordered abroad, cleared in 53, 58 and 55 s with every send acknowledged. Relays sent each other 0.45 to 0.49 bytes for each byte of history, and the worst wait for a quorum was 0.7 to 1.4 s.
The scripts of XP1 to XP3 now order the groups abroad, and check that history crosses.

**Tests.** `audit/bugs/peak/xp33_home_copies_are_not_paced.py` allows 1.5 s, and is expected to fail. `devices_get_what_the_log_leaves_of_any_link` and `pages_wait_while_the_relays_log_is_delayed_and_live_records_do_not` pass.
