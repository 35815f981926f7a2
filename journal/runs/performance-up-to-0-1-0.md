# The baseline, and runs on separate machines up to release 0.1.0

These stood in the guide until [the redesigns](the-peak-after-the-redesigns.md).

## The main job, on one machine

`harbor-day.toml` in full, on a 32-core AMD VM that ran nothing else. Three rounds each ran the baseline (`dabe268`), `9af7a94`, and `9af7a94` as it was built before,
with thin link-time optimisation. Figures are medians, with the range. No run broke a promise. The host took 38 CPU-seconds from the baseline's
first run, and at most 4 from any other.

```
cargo build --release
target/release/hawser-load run workloads/harbor-day.toml --out /tmp/harbor-day
```

| | Goal | Baseline | Now | | Built as before |
|---|---|---|---|---|---|
| Excess p50 | | 13.2 ms (13.2–13.4) | 7.2 ms (7.2–7.4) | | 7.4 ms (7.4–7.5) |
| **Excess p99** | 40 ms | 24.7 ms (24.6–24.8) | **14.6 ms** (14.5–15.1) | met | 15.2 ms (14.5–15.2) |
| in groups of up to 100 | 100 ms | 23.3 ms (23.3–23.5) | 13.6 ms (13.4–14.0) | met | 13.6 ms (13.6–14.0) |
| of 101 to 1,000 | 100 ms | 23.9 ms (22.9–24.3) | 13.9 ms (13.8–14.4) | met | 14.2 ms (13.7–14.4) |
| of over 1,000 | 100 ms | 28.8 ms (28.4–42.6) | 16.8 ms (16.4–17.4) | met | 17.2 ms (16.7–18.3) |
| Removal wait p99 | 1 s | 475 ms (473–478) | 461 ms (461–463) | met | 462 ms (462–463) |
| Relay CPU-seconds | half | 362 (361–365) | 246 (241–254) | **missed**: 0.68 | 254 (252–257) |
| **Deliveries per relay CPU-second** | | 23,100 | **34,000** | | 32,900 |
| Largest relay's memory | | 866 MB | 866 MB | | 868 MB |
| Clients' CPU-seconds | | 453 (450–458) | 361 (352–371) | | 367 (364–372) |

Three earlier rounds, at `4bbfe5d` and on a busier host, gave 15.9 ms (14.9–20.6) against the baseline's 24.0 (24.0–41.7), and 0.72 of its CPU.
Nothing but the build has been tuned since, so the rest of that difference is probably the host's. [Sharing threads](../decisions/threads-keep-their-tasks.md)
saved a further 4 to 9%, but lengthened the wait on full cores, and was taken out.

**We spent CPU on the wait.** An earlier commit (`a94c23c`), on another such VM, had a p99 of 21.8 ms for 0.67 of the baseline's CPU.
[Fewer leaders made a pulse cheaper, and we then halved it](../decisions/few-leaders-and-a-short-pulse.md). With `pulse_ms = 10`, `4bbfe5d` had a p99 of
26.0 ms (21.5–27.1) for 0.62 of the baseline's CPU, and 0.58 in the quietest round, so that misses half too.

Each commit ran with its own `hawser-load`, and **not all of the saving is the relay's**. On loopback a relay pays to wake
the phone that it writes to, and phones' loops are now woken less. Local relays also get two gateways, where they had four.
The old relay cannot read the new configuration, so we could not cross them. Short runs on separate VMs suggested that the
relay's own code accounted for a little under half of the saving at `a94c23c`. The cut in the wait since then came from the relay: the phones' loops
and gateways are the same.

What limits the CPU is one socket write for nearly every delivery: gateways take 55% of the time, over 20 µs a write
here, two thirds of it in the kernel. Node threads take 35%, and syncing 10%.

**A starved machine does far worse.** In a 10 s run from which the host took 267 CPU-seconds, p99 was 147 ms. The write governor
took the delay for a full link on five relays, which it did in none of the runs above. It now
[asks for more proof on a starved machine](../decisions/govern-the-way-out.md#a-starved-processor), but we have not repeated this run.

## The baseline

The baseline, `dabe268`, is the first commit at which `harbor-day.toml` ran with no violation. Nothing
had been tuned. Later versions are measured against it.

```
cargo build --release
target/release/hawser-load run workloads/harbor-day.toml --out /tmp/harbor-day
```

These are single runs on one 32-core VM that held relays and phones alike. Compilers were running too, at
a lower priority, so expect other figures on a quiet machine.

| | harbor-day | storm | decay | catch-up |
|---|---|---|---|---|
| Promises broken | none | none | none | none |
| Excess p50 | 13.9 ms | 10.3 ms | 11.5 ms | 10.3 ms |
| **Excess p99** | **41.5 ms** | 155 ms | 193 ms | 1.38 s |
| in groups of up to 100 | 37.2 ms | 107 ms | 125 ms | 1.36 s |
| of 101 to 1,000 | 40.1 ms | 131 ms | 134 ms | 1.16 s |
| of over 1,000 | 55.3 ms | 261 ms | 352 ms | 2.03 s |
| Removal wait p99 | 474 ms | 1.58 s | 1.11 s | 7.41 s |
| Rotation wait p99 | 524 ms | 2.25 s | 1.96 s | 8.17 s |
| Uploads per rotation | 1.00 | 1.39 | 1.00 | 1.01 |
| Catch-up wait p99 | 223 ms | 450 ms | 533 ms | 13.2 s |
| Relay CPU-seconds | 277 | 212 | 307 | 179 |
| **Deliveries per relay CPU-second** | **30,200** | 9,500 | 10,200 | 23,000 |
| Largest relay's memory | 885 MB | 406 MB | 550 MB | 461 MB |
| Clients' lateness p99 | 4.2 ms | 33 ms | 29 ms | 2.1 s |
| Clients' frame lag p99 | 23 ms | 54 ms | 140 ms | 6.7 s |

**harbor-day** met its file's goals, though not the 40 ms above, with 227,616 sends and 8.4 million deliveries in the minute. The 8,000-member
group alone had an excess p99 of 129 ms. Set-up took 16 s, and relays and phones together peaked at 14 GB.

The other three missed goals. In each the clients were more than 10 ms late, so the waits are partly the
load generator's own.

- **storm.** Every rotation was done within 3 s, but removals missed 1 s, and the other groups' excess p99
  was 124 ms against 100. The costliest commit had 2,397 encryptions.
- **decay.** The costliest commit had 2,965 encryptions, and from 100 s on the median had 26, against a goal
  of 100. Repair took 129 commits and 1.3 MB. Removals missed 1 s, and the other groups had 131 ms.
- **catch-up.** Every missed message was decrypted. The returning devices' p99 was 82 s against 60 (their
  median 8.6 s), and those that stayed online missed 100 ms more than tenfold.

### Worse runs of the same commit

These shared the machine at equal priority with three to six times as many runnable threads as cores.

| Workload | Promises broken | What happened |
|---|---|---|
| harbor-day | none | Excess p99 2.87 s, with the clients 1.3 s late. |
| storm | none | Excess p99 763 ms. Rotation wait p99 77 s. |
| failover | none | Sends stalled for 1.3 to 2.9 s in seven faults, and for 13.5 s, against 5, on losing the region. |
| minority | **P1, P2, P4, P9, P12** | The 40 starved relays delivered almost nothing even before the fault. After it, some devices had not caught up when the drain ended, and 7,749 deliveries were still owed. There was no fork, duplicate or reordering. |

## On separate machines

**The peak is missed.** Forty relays carried 168,000 sends and 4.1 million deliveries a second for six seconds, and every promise held. But that was
with a fifth of the peak's devices, and four deliveries in five were over 100 ms late. With all 2 million they have
[carried 45,000 a second through every fault](../runs/faults-under-load-up-to-0-1-0.md#forty-relays), with 1.5-2.2% late before the first.
**Capacity did not triple from 9 relays to 40:** the best runs gave at least 37,800, and 40,000. A run on 1,000 machines has not been made, as we could not get them.

Each relay had a VM of its own, in three regions with round trips of 70, 80 and 150 ms made by the network. Phones ran on
further VMs, with their distance added by `hawser-load`. Every figure is one run, and commits name the relay's code. Only those from
`32a5c77` on came after shards were gathered on fewer leaders (`nodes_per_leader`).
Two things about these VMs shape the results:

- **All of a VM's traffic passes through one thread** that tunnels it, and fills at 50,000 to 90,000 writes to phones a second. A relay now
  [notices that, and gathers its writes](../decisions/govern-the-way-out.md), so it slows down rather than drop packets.
- **The hosts are shared.** The median relay lost under 1% of its time to others, and the worst up to 40%. One slow relay in
  forty serves 2.5% of the deliveries, which is enough to decide a p99. Such a relay now [refers its devices to others](../decisions/slow-relays-refer-devices.md).

So these runs show that the system works at this size, and how it fails. They do not show what it does on real network cards.

### Capacity

```
hawser-load play workloads/machines/ramp.toml --scale K --set drain_s=35 --overtime 30 --part I/N ...    # K is 40 / relays
```

There are 10,000 devices a relay, and 25 live deliveries a send. The rate rises every 6 s. *Capacity* is the highest step with at most
1% of deliveries over 100 ms above their floor. *Carried* is the highest with the median wait under 1 s throughout; a
**+** means that the ramp ended there.

![Capacity and lateness at 3, 9, 21 and 40 relays](capacity.svg)

**At `963ab9e`**, built without link-time optimisation, with the machines and settings given below. The plot has these runs, the one on 21 relays
at `32a5c77`, and as a dashed line the worse run on nine.

| Relays | Capacity, sends/s | Late at the next step | Carried | Late there | Wait p99 over the ramp | Verdict |
|---|---|---|---|---|---|---|
| 3 | 12,600+ | | 12,600+ | 0.4% | 0.23 s | Every promise held |
| 9 | 37,800+ | | 37,800+ | 0.1% | 0.23 s | Every promise held |
| 9, on slower VMs, at `123293f` | 27,000 | 1.1% at 30,600 | 37,800+ | 34% | 0.53 s | Every promise held |
| 40 | 40,000 | 6.7% at 56,000 | 168,000+ | 98% | 0.82 s | Every promise held |

- **The rise on three and nine is the VMs', not ours.** `6dcc5b5`, whose relay is nearly that of `32a5c77`, also reached the end of the ramp: on the very same nine, with at most 0.5%
  late, and on another three, with at most 0.2%.
- **Forty gained nothing,** and more was late at most steps than at `32a5c77`, on other VMs. By 104,000 every relay of the two larger regions was too late to take another's devices. Several were held to 11,000 to
  25,000 writes a second though they dropped no packet, which we have not explained.

**With one relay slowed** by busy loops on its VM: six among three relays, and eight among nine. Each pair had the same VMs.

| Relays | | Capacity | Excess p99 over the ramp | Verdict |
|---|---|---|---|---|
| 3 | `6dcc5b5` | 1,500 | 322 ms | **Failed**: 298,543 deliveries owed |
| 3 | With [greetings outside the write limit](../decisions/greetings-are-not-governed.md) | 1,500 | 305 ms | Every promise held |
| 9 | `123293f`, with `balance = false` | 4,500 | 309 ms | Every promise held |
| 9 | `123293f` | **19,800** | **541 ms** | Every promise held |

Moving devices raises the capacity, but once the ramp has filled the relays that took them, the tail is worse. On three other VMs, `963ab9e` had a p99 of 139 ms,
and had sent the drain's history after 11 s, where `6dcc5b5` took 39.

**At `32a5c77`:**

| Relays | One leader in | Capacity, sends/s | Late at the next step | Carried | Late there | Wait p99 over the ramp | Verdict |
|---|---|---|---|---|---|---|---|
| 3 | 3 | 10,200 | 3.7% at 11,400 | 12,600+ | 11% | 0.30 s | **Failed**: 137,189 deliveries owed |
| 9 | 3 | Spoilt | | | | 58 s | **Failed**: four additions refused |
| 21 | 3 | 37,800 | 1.6% at 46,200 | 88,200+ | 44% | 0.67 s | Every promise held |
| 40 | 3 | 40,000 | 3.8% at 56,000 | 168,000+ | 91% | 1.01 s | Every promise held |
| 40 | 1 | 40,000 | 4.7% at 56,000 | 168,000+ | 80% | 0.59 s | Every promise held |

- **Fewer leaders gain nothing at forty** with this 20 ms pulse, and are somewhat worse at the top of the ramp. The rise from 20,000 is not theirs, and may be the VMs'.
- **On three relays,** one part's devices were still behind when the 35 s drain ended. They had everything 10 s later, with nothing lost or forked. Slowing one relay
  gives the same failure: the drain's handshakes [left little of its write limit for catching up](../decisions/greetings-are-not-governed.md). That is fixed.
- **On nine,** two links between relays took 55 s to come up, and founding waits for them. Set-up ended half a minute late, and four additions were refused because their
  devices were not enrolled. Nothing was owed at the end. [The logs point to the network](../runs/forty-machines.md#two-links-that-took-55-s), but do not prove it.
- On forty, one leave and one catch-up took about 67 s in each run. We did not look into them.

**Earlier**, with every node leading:

| Relays | Load VMs | Commit | Capacity, sends/s | Carried | Most live deliveries/s | Wait p50 there | Verdict |
|---|---|---|---|---|---|---|---|
| 3 | 5 | `df6e9e2` | 12,600+, though 1.3% were late at 3,000 | 12,600+ | 0.33 M | 147 ms | Every promise held |
| 9 | 13 | `df6e9e2` | 27,000; 1.003% were late at 30,600 | 37,800+ | 0.95 M | 164 ms | Every promise held |
| 21 | 30 | `df6e9e2` | 29,400 | 88,200+ | 2.20 M | 229 ms | **Failed**: 4.2 million deliveries owed |
| 40 | 48 | `df6e9e2` | Spoilt | 168,000+ | 4.12 M | 295 ms | Every promise held |
| 40, first four steps | 48 | `7842d12` | 20,000; 3.2% were late at 40,000 | | | | Every promise held |

Relays had six cores and load VMs seven. Relays had `gateways = 3`, `election_timeout_ms = 1500`, `pulse_ms = 20`, `tick_us = 2000`, `recent_mib = 12288` and
`keeper_mib = 512`. The drain was cut from 90 s to 35, and at 40 relays to 45 and 22; up to 21 relays it had `--shift 8000`. Phones were at most 9 ms late
to act at p99. Their frame lag was up to 310 ms on the slowest VM, so the top steps measure them too.

- **The run on 21 failed by a bug in the pacing.** Handshakes used up one slow relay's share for catching up, and its devices were still behind after 30 s of overtime,
  so the run cannot show that nothing was lost. `4208939` fixes that. It passed at `32a5c77`, above.
- **The first run on 40 was spoilt by the harness.** Set-up ran late, and about 1% of deliveries waited up to 85 s, until the drain. We put that down to founders that went
  offline before their groups were registered.

**What binds at forty** is, we think, the packets between relays and the slowest VM. With the same 14,000 to 15,000 deliveries a second to make, a relay's tunnel was 40% busy among 9, 56% among 21 and
64% among 40. In the second run on 40, one relay had also lost over a third of its CPU. In the first, while the rate rose from 40,000 to 104,000, the busiest relay's cores were 67% used.

**Earlier runs**, before writes were paced, on hosts where the median VM lost 3-9% of its time. Every promise held in each.

| Relays | Cores each | Load VMs | Commit | Capacity, sends/s | Carried | Most live deliveries/s | Notes |
|---|---|---|---|---|---|---|---|
| 3 | 8 | 6 | `fe3387a` | 7,800 | 12,600+ | 0.31 M | 2.5% were late at 6,600 |
| 9 | 8 | 16 | `fe3387a` | 16,200 | 37,800+ | 0.92 M | |
| 21 | 8 | 36 | `fe3387a` | none | 54,600 | 1.79 M | 3.1% were late at 10,500 |
| 40 | 8 | 64 | `fe3387a` | none | 88,000 | 2.45 M | 3.4% were late at 20,000 |
| 3 | 4 | 4 | `40cb19b` | none | 9,600+ | 0.25 M | Spoilt: one relay lost half its CPU, and stray phones were dialling |
| 9 | 4 | 8 | `b623f5a` | 18,000 | 28,800+ | 0.73 M | |
| 9 | 4 | 10 | `40cb19b` | 18,000 | 28,800+ | 0.71 M | 1.4-1.7% were late in three lower steps |
| 21 | 4 | 24 | `40cb19b` | 26,250 | 67,200+ | 1.63 M | |
| 40 | 4 | 55 | `d92fdf4` | none | 112,000 | 2.97 M | With a 10 ms tick; 9.7% were late at 20,000 |

The four-core runs had an earlier ramp, which ended at 3,200 sends/s a relay. The eight-core ones had the settings above, but the 2 ms tick only from 21 up, and the
20 ms pulse only at 40. We suspected the pulse of the lateness at low rates, and
[it was not that](../decisions/govern-the-way-out.md#wrong-guesses).

`harbor-day.toml` on nine two-core relays and four load VMs, at `1942f9d`, had an excess p99 of 85.5 ms (84, 82 and 96 by size), and a
removal wait p99 of 606 ms.

### The peak's population

This ramp has not been repeated since relays began to pace their writes.

```
hawser-load play workloads/machines/peak-ramp.toml --shift 800 --part I/64 ...
```

This is `peak.toml` on 40 eight-core relays and 64 load VMs, at `fe3387a`, with the settings of the first table and TCP's `cubic`. The changes: 30% of
devices are online, not 40%, as a process may hold only 20,000 connections; warm-up is 15 s and the run 180 s; offline devices
drain in shifts; and the rate rises in steps, whose extra messages come singly and not in turns.

| Sends/s offered | Live deliveries/s | Over 100 ms late | Wait p50 | Wait p99 | Relay VMs busy |
|---|---|---|---|---|---|
| 30,000 | 0.54 M | 15% | 180 ms | 0.3-1.6 s | 47% |
| 45,000 | 0.80 M | 28% | 210 ms | 0.5-1.0 s | 45% |
| 60,000 | 1.04 M | 62% | 300 ms | 5-9 s | 52% |
| 80,000 | 1.25 M | 94% | 3.4 s | 14-150 s | 58% |
| 110,000 | 1.29 M | 100% | 50 s | 150 s | 60% |
| 150,000 | 0.47 M | 100% | 59 s | 150 s | 55% |

Waits are those of each step's worst 1.5 s, and the p99 is the range of that over its 9 s spans. A relay VM used at most 16 GB of
memory and 5.7 GB of disk.

**This run has no verdict.** Two of the 64 parts finished set-up late and gave up, so the rest could not be checked against each other, and the
table adds up their histograms alone. Those 62 found no fault of order or secrecy by themselves. They had 12,020,273 of 12,020,606 sends
acknowledged, with 27 moot. The other 306, and 11 requests, had no answer by the end. The missing parts would account for about so many (a
device cannot send until one of theirs has added it), but we did not confirm that.

**Overload then made itself worse.** Past 80,000 the tunnels dropped packets, relays lost touch and shed their devices, and the devices' dials took
what bandwidth was left: at 150,000 less was delivered than at 30,000.

Four more runs gave no figures. Three were lost to set-up that stuck or took too long, and one to registering 60,000 groups at
once, which overloaded the relays in the same way. [The journal](../runs/forty-machines.md) has them.

[`thousand.toml`](../../workloads/machines/thousand.toml) is ready for 960 one-core load machines, and has been tried only as two of its parts. On such a VM, one part
in 960 of the whole peak took 120-130 s and 3 GB to deal, and of half the peak 60 s and under 2 GB.

### The full peak

This is one run of `peak.toml` on release 0.1.0 (`a4df72f`) with default settings, on 40 eight-core relays and 80 load VMs, all on shared hosts. It had all 2 million devices, 30% of them online.

| Sends/s offered | For | Over 100 ms late | Wait p50 | Wait p99 |
|---|---|---|---|---|
| 50,000 | 20 s | 74% | 0.26 s | 1.8 s |
| 100,000 | 20 s | 98% | 0.46 s | 17 s |
| 150,000 | 50 s | 99.9% | 0.92 s | 52 s |

Waits are the median over a step's intervals, and the last row leaves out its first 10 s. Every promise held, all 10.5 million sends were acknowledged, and the backlog had cleared about two minutes after the load ended.
**But excess p99 was 45.6 s.** At p99, removals took 40 s and catching up 66 s. This is open bug [N231](../bugs/n231-forty-relays-fall-behind-at-the-peak.md).

## Capacity on one machine

The highest `traffic.rate` with excess p99 within 100 ms, with all nine relays on four cores, which are the limit. One run each.

```
target/release/hawser-load run workloads/harbor-day.toml --out /tmp/capacity --relay-cores 0-3 --client-cores 4-31 \
  --set duration_s=12 --set warmup_s=3 --set drain_s=30 --set traffic.rate=5261
```

| | Rate, and excess p99 | Capacity |
|---|---|---|
| Baseline | 2,300: 147 ms · 2,800: 146 ms | under 2,300 |
| Baseline, on another such VM | 2,307: 52 ms · 2,629: 100 ms · 3,000: 175 ms | about 2,600 |
| Now (`4bbfe5d`), on the first | 5,600: 68 ms · 6,800: 140 ms | 5,600 to 6,800, so at least twice either |

Runs of 10 s on other such VMs gave 116 ms at 7,500 and 136 ms at 10,000, where a fixed pulse of 10 ms had given 164 ms at 7,500 and
342 ms at 11,000. On a busy host, 7,500 gave 137 to 322 ms. Shortly before `9af7a94`, 7,000 gave 90 and 103 ms, 7,500 gave 96, and 6,000 gave **182**.

## Other shapes

Each cut to 10 s (`--set duration_s=10 --set warmup_s=2 --set drain_s=15`), one run each, on the quiet VM, with the code of
`fe3387a`. None broke a promise. The baseline was not run on these.

| Workload | Excess p50 | p99 | Catch-up p99 | Relay cores | Deliveries a CPU-second |
|---|---|---|---|---|---|
| `huge-groups` | 8.5 ms | 19.2 ms | 180 ms | 2.0 | 69,000 |
| `tiny-groups` | 11.9 ms | 18.5 ms | 174 ms | 3.9 | 5,400 |
| `short-connections` | 8.8 ms | 16.2 ms | **5.3 s**, against 1 s | 3.3 | 12,700 |

Shortly before `9af7a94`, on other such VMs, `huge-groups` had a p99 of **53 ms** at 63,700 deliveries a CPU-second, and
`tiny-groups` 11.6 and 11.8 ms at **4,100**. Those runs had 3 s of warm-up. The 53 ms was [a bug in timing commits](../decisions/few-leaders-and-a-short-pulse.md#a-bug-that-only-sparse-traffic-showed),
and mending it took one machine from 47 ms to 12. On that machine `tiny-groups` made 5,050 deliveries a CPU-second, as `6dcc5b5` did.

At `6989915`, `short-connections` gave 6.8 ms, 19.5 ms and 11,600, and catch-up p99 was 6.1 s. That wait included time offline, and the miss comes from devices that soon leave again,
and so finish on their next visit: about 3% of visits are shorter than the 170 ms that connecting takes. Counting only the 6,927 visits of 12,452 that
last 5 s, the same run had a p99 of 170 ms, and a longest of 252 ms. [A round trip less would not mend it.](../decisions/threads-keep-their-tasks.md#not-built-a-round-trip-less-in-connecting)

**An idle connection** costs 11.7 KB of the relay's resident memory, against a goal of 24, after it has been sent a 50 KB
message. That leaves out the kernel's socket. `cargo test -p hawser-cli --test relays -- --nocapture an_idle_conn` prints it.

**The whole log on one node.** With three relays and 100,000 sends/s in groups of three, each node thread took 0.39 cores (the arithmetic below allows 0.5) and
its log 0.10. Excess p99 was 347 ms, of which the overloaded phones' own lag was 321.

[Forwarding inside regions, and five replicas](../decisions/leaders-send-to-everyone.md) are measured in the journal.

## Worse runs of storms, decay and catching up

| Run | What happened |
|---|---|
| catch-up at `d92fdf4` | The phones were 1.6 s late. Returning devices' p99 was 76 s, and the other groups' excess p99 363 ms. |
| catch-up at `333e386` | In the run above, removal wait p99 was 1.5 s, and rotation wait p99 4.4 s. Some askers were still catching up, we think. |
| storm at `443d9d0` | Removal wait p99 was 1.03 s. |
| storm with 1,000 rotations and 30 removals, led from region 1 | Rotation wait p99 7.7 s, removal wait p99 1.13 s, excess p99 116 ms. |
| Two such storms, before and after [folds kept their size](../decisions/fold-by-subtree.md#where-it-ends) | Rotation wait p99 8.2 s, and then 5.3 and 4.4 s. Removal wait p99 1.26 s, and then **1.57 and 1.37 s**. |
| fresh-tree at `3ed817e` | The other groups' excess p99 was 352 ms, against 23 ms in the run above. We did not find out why. |
| decay, every run | One leave took 131 s. Its timing fits a tiny group with nobody else online to commit it. |

## Against NATS JetStream

`harbor-day.toml` at full size, through nine `nats-server` 2.15.1 processes or nine Hawser relays (`4bbfe5d`), in the three earlier rounds.
NATS [is asked to do less](../../docs/load.md#through-nats-for-comparison): it has no keys or commits, and keeps a message on
three nodes. Every run made 8.3 to 8.4 million deliveries, and lost, repeated and reordered none. *Stolen* is the CPU-seconds that the host withheld.

```
target/release/hawser-load run workloads/harbor-day.toml --peer nats --peer-streams 72 --out /tmp/nats
```

| In order of running | Stolen | Excess p50 | **Excess p99** | Catch-up p99 | Relay CPU-s | **Deliveries a CPU-s** | Largest node |
|---|---|---|---|---|---|---|---|
| **Hawser** | 2 | 7.5 ms | 14.9 ms | 189 ms | 256 | 32,700 | 867 MB |
| NATS | 17 | 7.4 ms | 35.9 ms | 300 ms | 913 | 9,200 | 2,390 MB |
| **Hawser** | 3 | 7.7 ms | 15.9 ms | 190 ms | 265 | 31,600 | 857 MB |
| NATS | 585 | 21.3 ms | 1.66 s | 1.33 s | 902 | 9,200 | 2,589 MB |
| **Hawser** | 74 | 8.1 ms | 20.6 ms | 192 ms | 270 | 31,000 | 864 MB |
| NATS | 323 | 17.9 ms | 138 ms | 335 ms | 899 | 9,300 | 2,385 MB |

The baseline's three runs lost 1, 3 and 434, and those with the longer pulse 1, 170 and 67.

- **Hawser takes under a third of the CPU for each delivery.**
- **It is ahead at p99, by about half.** NATS's last two runs were starved by the host, and are no fair measure of its waits. But the best
  p99 that we have had from NATS in any run is 28.6 ms, and Hawser's worst here is 20.6.
- **The medians are level** in the quiet round. NATS has done better elsewhere: 4.3 to 7.2 ms.
- **NATS is ahead on disk:** 0.6 GB against 2.4.
- NATS's memory is with `GOGC=400`, which spends memory to save CPU.

We chose 72 streams a region from the runs below, though 9 may be as good. The Intel VM was shared, with a load average of 17 to 160. A busy machine
wakes threads less often, which we take to be why both systems made more deliveries a CPU-second there.

| Other runs | Streams | Excess p99 | Deliveries a CPU-s |
|---|---|---|---|
| NATS, 12 s, a quiet AMD VM | 9 | 28.6 ms | 7,700 |
| NATS, 12 s, an AMD VM on a busy host | 24; 72 | 46.0; 33.7 ms | 8,100 |
| NATS, Intel | 9, twice; 24; 72 | 30.0, 56.1; 59.8; 29.3 ms | 11,600 to 13,900 |
| NATS, Intel, `GOMAXPROCS=2` | 9 | 71.9 ms | 12,500 |
| Hawser at `a268043`, Intel | | 22.0, 25.2, 34.5 ms | 40,800 to 43,700 |

| Worse runs, with a load average of 100 to 375 | Excess p99 | Deliveries a CPU-s | |
|---|---|---|---|
| Hawser | 637 ms | 46,000 | These two ran at the same time, and stalled at about the same instants. |
| NATS, 24 streams, `GOGC=200` | 2.33 s | 18,500 | Its largest node took 1,426 MB. |
| NATS, 3 streams | 113 s | 17,400 | 20,877 deliveries were still owed after the drain. [Our client may be partly to blame](nats-as-a-yardstick.md). |

## Matrix Synapse, for context

One Synapse 1.167.1 process on SQLite, untuned, with a population shaped like harbor-day's scaled down by 125: 400 devices in 12 rooms,
160 of them long-polling `/sync`. That population would send 30 messages a second. Every delivery was checked, and none was lost.

```
pip install matrix-synapse aiohttp
python3 scripts/synapse.py 2 8 30
```

| Sends/s, for 30 s | Deliveries | Wait p50 | p99 | Deliveries a CPU-s | In a worse run, at a load average up to 400 |
|---|---|---|---|---|---|
| 2 | 817 | 0.22 s | 0.87 s | 120 | p99 1.0 s; 114 a CPU-s |
| 8 | 3,786 | 3.5 s | 7.1 s | 121 | p99 11 s; 128 |
| 30 | 15,661 | 22 s | 31 s | 369 | p99 204 s; 326 |

The first run had top priority on the same busy VM. There was no TLS, replication, distance, churn or catching up, and the ciphertext was noise.
Synapse does far more for each event than a relay does, and can be split into workers. This shows an order of magnitude only: Hawser makes
about a hundred times as many deliveries a CPU-second.

## Storms, decay and catching up

Full-size runs, one each, built without link-time optimisation. The 32-core VM was also running other load
tests and compilers, with a load average of 100 to 200. No run broke a promise.

```
target/release/hawser-load run workloads/storm.toml --out /tmp/storm
```

| Workload | Figure | Goal | Baseline | Now |
|---|---|---|---|---|
| storm (`d92fdf4`) | Rotation wait p99 | 5 s | 2.25 s | 3.20 s |
| | Uploads per rotation | 3 | 1.39 | 1.07 |
| | Removal wait p99 | 1 s | 1.58 s | 0.85 s |
| | The group's delivery wait p99 | 2 s | | 0.29 s |
| | Other groups' excess p99 | 100 ms | 124 ms | 93 ms |
| decay (`d92fdf4`) | Removal wait p99 | 1 s | 1.11 s | 0.87 s |
| | Median encryptions from 100 s on | 40 | 26 | 26 |
| | Other groups' excess p99 | 100 ms | 131 ms | 40 ms |
| catch-up (`333e386`) | Returning devices' wait p99 | 20 s | 82 s | 6.6 s |
| | Other groups' excess p99 | 100 ms | over 1 s | 43 ms |

Rotations are slower than at the baseline because removals now go first. Part of the gain in excess, and most of
it in catching up, is [the load generator's](../decisions/throngs-wait.md) and not the relay's. With another seed
(21), storm gave 3.85 s, 1.11, 0.78 s, 0.44 s and 75 ms.

**On a quiet machine** (32-core AMD VM, `e7424be`, a release build, one run each) every goal was met with more room, and the phones
were under 2 ms late:

| | Other groups' excess p99 | The large group's | Removal wait p99 | |
|---|---|---|---|---|
| storm | 19 ms | 68 ms | 0.85 s | Rotation wait p99 3.0 s, at 1.01 uploads each |
| decay | 17 ms | 142 ms | 0.71 s | A median of 26 encryptions from 100 s on |
| catch-up | 19 ms | 130 ms | 0.34 s | Returning devices' wait p99 0.42 s |

**What repair costs each member.** Its budget is 512 bytes for each member of the group, an hour: 4.1 MB here.

| Workload | Damage | Repairs | Bytes | Median encryptions from 100 s on |
|---|---|---|---|---|
| one-storm | 300 rotations | 40, ending 12 s after the storm began | 0.31 MB | |
| decay | 2,000 removed, 1,000 added | 119 | 0.77 MB | 26 |
| fresh-tree | 8,000 added at once, a quarter online | 239, the last at 80 s of 130 | 3.3 MB | 28 |
| power-of-two | 4,000 grow to 4,600 | 6 | 0.07 MB | 18 |
| | 4,300 shrink to 3,300 | 65, the last at 73 s of 130 | 0.69 MB | 24 |
| | 4,097, with some coming and going | 6 | 0.02 MB | 16 |

**Slow readers and long backlogs.** In `unruly.toml`, 1,500 devices stop reading in the middle of a storm, 4,000
drop, and 1,015 return from far behind. Rotation wait p99 was 3.4 s, removal wait p99 0.66 s, and the other groups'
excess p99 40 ms. The largest relay reached 1,090 MB, which misses that file's goal of 1 GB. With each of those
events cut to one device it reached 1,011 MB, so the readers are not the cause.

[Racing and strict turns](../decisions/fold-rather-than-race.md) and
[refusing every old message](../decisions/a-short-window.md) are measured in the journal.

On busier machines, [some runs missed](performance-up-to-0-1-0.md#worse-runs-of-storms-decay-and-catching-up) the goals for removals and for other groups.
