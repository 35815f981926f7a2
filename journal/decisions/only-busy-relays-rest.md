# Only busy relays rest, and fewer wake-ups save less than we thought

## The problem

We wanted `harbor-day.toml` at 1.4 times `a4df72f`'s deliveries a CPU-second with p99 no worse, and `peak-slice.toml` within 100 ms for half its CPU.
The [consensus thread](consensus-has-its-own-thread.md) had just gone the other way. On harbor-day nine relays' threads were woken 51,000 times a second, and a profile put a quarter of their time
in sleeping and waking. Another quarter was `send` to phones, and no function of ours had over 1.2%. So we went after wake-ups. **Both targets were missed.**

## How it was measured

On a shared machine, whole runs differed by more than any one change. So `50d6b0bd` put each change behind a switch, and all relays changed switches together
every half second, in a shuffled order that `X_MASKS` lists. We read each thread's CPU time and count of runs from `schedstat` around each half second. The pulse was held at 5 ms.
Builds had no link-time optimisation. Every promise held in these runs, but they say nothing of waits.

Figures are cores for the gateways, node, consensus and log of all relays. Each is a mean of about 20 samples on harbor-day, or 10 on peak-slice, with a standard error of 0.04 to 0.11.
Each column is one run. Compare only within it.

| Change, by itself | harbor-day | Again | peak-slice | Again | Wake-ups a second saved on harbor-day |
|---|---|---|---|---|---|
| None | 5.30 | 5.70 | 5.54 | 5.53 | |
| 1. **Node and consensus rest 1 ms** | | 5.29 | 4.90 | 4.92 | 8,800 |
| 2. Only the node does | | 5.55 | | 5.13 | 4,000 |
| 3. **Gateways rest 1 ms**, not 0.5 | 5.30 | | | | 2,000 |
| 4. They rest 2 ms | | | 5.20 | | |
| 5. **They do not rest** | 5.25 | | | | 1,800 |
| 6. **They sleep through messages that nobody there follows** | 5.38 | | | | 1,500 of their own |
| 7. The idle node's thread takes the cluster's turns | 5.26 | | 5.32 | | 8,700 |
| 8. Posts do not wake a leader that will run on the pulse | | 5.63 | | 5.32 | 1,900 |
| 9. Prefetching 16 connections and 64 followers | 5.47 | | 5.42 | | |
| *Together:* 1 and 4 | | | 4.79 | | |
| 2 and 3 | | | | 4.94 | |
| 2, 3 and 8 | | | | 5.01 | |
| 2, 3 and 9 | | | | 4.97 | |
| 8, and neighbours forward 1.3 ms before the pulse | | 5.67 | | | 1,800 |
| 5, 6 and 8 | | 5.50 | | | 5,600 |
| 5, 6, 7 and 8 | | 5.44 | | | 12,200 |
| 6, 7 and 9 | 5.22 | | | | 10,000 |

## The choice

- **One [rest](../../crates/relay/src/runtime/rest.rs) for the node, consensus and gateways** (1, 3 and 5). A relay rests 1 ms if its node gets 8,000 requests a second, or, as before, if its pulse is long.
  Otherwise no thread rests. On peak-slice that saves 11% for the first two threads and 4% for gateways. It would save 7% on harbor-day, but a message passes about eight rests, and there the wait comes first.
- **A gateway is woken only for messages that it may deliver** (6), by a counting filter of its groups. Its gain alone was within the noise. With 5 it took 0.14 cores off the gateways, or 2.5% of all.
- **History's pools wake one thread at a time.** After one stall on peak-slice, the history threads were 18% of a profile, a quarter of that in the channel's `sched_yield`.
  On `short-absences.toml` a [plain queue](../../crates/relay/src/runtime/job_queue.rs) cut them from 0.33 cores to 0.28, and the disk threads' wake-ups from 2,050 to 1,130 a second.

Number 7 removed all the wake-ups that it was meant to, for 1 to 4%. It needs a lock round the cluster, a nested `epoll`, and a watchdog for a turn that hangs on the node's thread, so it went.
Number 8 gains 1% at light load, and nothing once the node rests.

## Wrong guesses

- **That a wake-up costs 40 µs.** The node's and the consensus thread's time, divided by their wake-ups, is 75 µs. But moving 8,700 of them onto a thread that was awake saved those two 0.12 cores, or 14 µs each.
  The rest is the work itself, we think on cold caches. Rests save about 45 µs each, as they also merge rounds and frames.
- **That a gateway's rest saves wake-ups at light load.** It often woke from the rest to find nothing, and slept again.
- **That prefetching would help writes.** The cipher's state and the socket, where most misses seem to be, cannot be reached from safe code.

## Weighed and not built

| Idea | Why not |
|---|---|
| rustls's unbuffered API | In 0.23 its cipher still returns a new buffer for each record. Its kernel API would leave the record layer to us, for at most the 4% that rustls and the allocator take on gateways. |
| CUBIC for devices | BBR's functions were 0.3% of the samples, and it suits radio links. |
| Fewer pings | On peak-slice they were 0.1% of requests in one run, and 3% in another. At the peak, 700 a second are 1% of a relay's packets, and any longer lull weakens [the bound](only-the-watched-ping-often.md) on noticing a dead relay. |
| An allocator that reuses the block last freed | mimalloc was 4.4% of harbor-day. This and a profile-guided build are the next things to try. |

## What binds

A delivery is a `send`, as a connection gets five records a second and merging them means waiting. On loopback that is 12 µs of the 23 that the target allows, and `fdatasync` is 2 more.
We know no way to fit TLS, Raft's frames and all our own code into the other 9 on a pulse of 5 ms.
