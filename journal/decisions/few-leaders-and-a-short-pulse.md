# Few leaders and idle followers pay for a pulse half as long

## The problem

With [a pulse of 10 ms](one-wait-on-a-pulse.md), `harbor-day.toml` had an excess of 12 to 14 ms at the median, twice NATS's. We stamped
every entry at each step on every node. Half a pulse was 5 ms. From append to commit took 4.4 ms more than the distance, of which
the sync was 0.9, and most of the rest was node threads resting. A gateway then took 1 ms, and the phones about 1 more.

A shorter pulse without rests halved the wait, for 43% more CPU. Each pulse cost 216 frames, since nine leaders sent eight followers an append
and a commit notice and were answered, and on a VM it is waking a thread that is dear. So we cut what a pulse costs, and then shortened it.

## The choice

- **One node in three leads** (`cluster.nodes_per_leader`). A frame then carries three shards.
- **Only the replicas that decide the majority hurry.** The leader's neighbours were already idle. Now so is any follower whose round trip
  is longer than commits take. Their entries ride on the notice of an earlier commit, and their syncs and answers wait up to 20 ms
  each. One slow commit ends this, so it mends itself when the nearer region fails.
- **The pulse is 5 ms, with no rests.** It doubles, up to 40 ms, while commits and gateways are queueing anyway. Beyond twelve nodes it starts at 10.

## Measured

harbor-day cut to 10 or 12 s, one run each, on 32-core AMD VMs that ran nothing else. Compare only within a VM. Frames and syncs are a node's, a second.

| VM | Build | Pulse | Leaders | Excess p50 | p99 | Relay cores | Frames | Syncs |
|---|---|---|---|---|---|---|---|---|
| A | Before (`2148b32`) | 10 ms | 9 | 14.2 ms | 27.9 ms | 5.4 | 2,480 | 240 |
| A | Before, with three shards | 10 ms | 3 | 13.7 ms | 31.9 ms † | 4.3 | 1,050 | 180 |
| A | Before, with no rests | 4 ms | 9 | 6.6 ms | 15.1 ms | 7.8 | 5,320 | 760 |
| A | Both | 4 ms | 3 | 7.3 ms | 33.2 ms † | 5.9 | 2,100 | 460 |
| B | The baseline | none | 9 | 13.6 ms | 25.2 ms | 6.8 | | |
| B | Far followers idle (`2d18324`) | 10 ms | 3 | 12.4 ms | 20.6 ms | 3.4 | | |
| B | The same | **5 ms** | 3 | 7.7 ms | 15.3 ms | 4.5 | 1,650 | 190 |
| B | The same, with gateways that never rest | 3 ms | 3 | 6.1 ms | 13.6 ms | 5.4 | | |
| C | Entries ride on notices (`6989915`) | 5 ms | 9 | 7.8 ms | 15.2 ms | 6.1 | | |
| C | The same, twice | **5 ms** | 3 | 8.1 ms | 15.3 and 20.0 ms | 4.8 and 4.7 | 1,320 | 200 |

† Syncs stalled for 20 to 35 ms, we think behind the snapshot or segment of a shard three times as large. So we gathered leaders, and kept the shards.

The wait comes first, so we took 5 ms, where a further 1.7 ms at p99 costs a fifth more CPU. **That spends the saving:** `pulse_ms = 10` took half
the baseline's CPU here, and 5 ms two thirds. These short runs flatter both: [in full](../runs/performance-up-to-0-1-0.md#the-main-job-on-one-machine) they took 0.62 and 0.72.

## Tried, and left out

| Idea | Result |
|---|---|
| Syncs without metadata | A bare loop took 0.54 ms and 280 µs of CPU to append and sync, 0.49 ms and 271 µs in a zeroed file, and 0.48 ms and 290 µs with `O_DIRECT`. This ext4 had no journal. |
| Sealing sixteen records before writing any | 4.6 cores on VM C, which is within the noise. |
| CUBIC for devices, where the host had BBR | 4.5 cores on VM C, so perhaps 5%. The choice is the operator's, as BBR suits lossy radio links. |
| Weighting gateways' long rounds more, to lengthen the pulse sooner | The host was too busy to tell. On four cores at 7,500 sends/s it gave 322 ms at p99, and 204 with no write governor. Fixed pulses of 20 and 40 ms gave 199 and 137. |
| `io_uring` | Not built. Writes to devices were 27% of the relays' time. Entering the call and finding the socket were 3 or 4 of those points, and the rest was TCP, with loopback's receiving side 12. |
| Appending when a commit is announced, to share its frame | Not built. On paper its jitter costs as much at p99 as the longer pulse that would save as much. |

## Wrong guesses

- **That the disk was the wait.** It was a fifth of the time from append to commit.
- **That a fifth fewer frames would show.** Letting entries ride on notices did cut them so, with no saving of CPU that we could tell between VMs. It stays for
  [networks that count packets](../runs/forty-machines.md).
- **That slow commits would show overload.** On four full cores commits were 6 ms late while gateways were up to 100 ms behind, so the pulse follows both.
  It is still timid there: a fixed 40 ms did better, as the last table shows.

## What it costs elsewhere

- A leader sends three times the log's bytes, checks three times the commits, and its death stalls three shards. They stall for no longer.
- When the nearer region fails, the far one's first answers can be 50 ms late.
- `scripts/operate` at a 25th of its size took 25 s to grow, restart and shrink, against 23 s with every node leading. At a load average of 170 it once
  outlasted its workload, with every promise held.

## A bug that the new timing found

After a partition that left no majority for over seven seconds, a shard could start cold although an election was already under way. Its patience
had counted the time in which no election was possible. The two spoilt each other, and the cluster took 6.7 s to serve again. Patience now runs only while there is a quorum, and 24
seeds of `writes_resume_promptly_however_long_there_was_no_majority` take 0.8 to 1.1 s.

## Later: on forty machines

We expected a third of the frames to matter most where packets are the limit. It did not: with a 20 ms pulse, capacity was 40,000 sends a second
either way. At 168,000, 91% of deliveries were late with one leader in three, and 80% with every node leading, in one run each. We suppose that a
leader's link then carries three shards' bytes to 39 peers. The default stays, as it is what pays for the short pulse on nine.

## A bug that only sparse traffic showed

We tuned this on `harbor-day`, and did not run `huge-groups` again for a long while. Its excess p99 had gone from 19 ms to about 50.
We guessed at the pulse, fewer leaders, referrals and fan-out, and ruling out each left it at 44 to 51 ms. With round trips of 10 to 20 ms it was 7.

A replica began to time the newest entry when the previous one committed, and not when it arrived. With few entries, the newest may have come
long before. Commits then looked quicker than this replica could answer, so it idled though the majority needed it. It now times only an entry that has just come.

| On an idle 32-core VM, without link-time optimisation | Before | After |
|---|---|---|
| `huge-groups`, 10 s: excess p99 | 44 to 49 ms, in five runs | 12.1 ms, in one |
| Its relay CPU-seconds | 12.4 to 14.4 | 15.0 |
| `harbor-day`, 12 s, three alternating runs: excess p99 | 12.8, 13.6, 12.5 ms | 13.1, 12.3, 12.9 ms |
| Its relay CPU-seconds | 46.5, 45.0, 43.8 | 44.2, 42.9, 43.7 |
