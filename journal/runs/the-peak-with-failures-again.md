# The peak with failures, after reads were paced

**The question.** At `598afa08`, [losing 19 of 40 relays at the peak](the-peak-with-failures.md) starved the log, and sends waited for 130 s. XP1 to XP4 now hold on one machine. Does `peak-loss.toml` keep every promise at full size, with no send over 10 s after the region's cut, or 20 s after the 19?

One machine cannot answer: the collapse took 150,000 records a second, 170,000 devices that move at once, and a quorum of every survivor.

## The first run, at `3cd4e0b6`

It had the earlier run's seed, machines and settings, over WebSocket. Each fault was a partition and, a second later, a power cut, at the workload's time. The 19 were 7, 6 and 6 of the regions, with shuffled names. Unsynced writes were not dropped.

**The collapse is gone, but P2 and P14 still break.** Nothing was lost or forked, and nothing was owed at the limit, so P12 now holds.

| | Must | `598afa08` | Now |
|---|---|---|---|
| Records a second, in the 20 s after the 19 were lost | | 34,000, and then 12,000 | 90,000 to 132,000 |
| The longest send after the region's cut: the median part; the worst | 10 s | 8.4 s; 26 s | **48 s; 133 s** |
| After the 19 | 20 s | 130 s | **43 s; 50 s** |
| The drain's deliveries have ended | 550 s | 510 s for 99.9% | About 420 s |
| Wait p50 with no fault; after the 19 | | 0.33 s; 29 s | 0.59 s; 4.5 s |

**The hosts were busier,** and no control was run on them: they withheld 1.7 cores from the median relay, against 0.4. Two load machines were 14 and 27 s late to act at p99, and the second had the send of 133 s. Most others were under 50 ms late. So this run's p99 is no measure of the relays.

| Of the 21 survivors, with no fault; and from 135 to 155 s | The limit | Half | 90% | Last |
|---|---|---|---|---|
| Cores computing | | 1.6; 2.1 | 1.8; 2.4 | 2.0; 2.5 |
| Cores in the kernel | | 2.2; 2.3 | 2.4; 2.5 | 2.5; 2.6 |
| Cores withheld by the host | | 1.7; 1.1 | 2.5; 2.1 | 3.9; 3.8 |
| Cores idle | | 2.3; 2.3 | 3.7; 3.0 | 4.0; 3.7 |
| The node's thread, % running | | 63; 79 | 72; 83 | 79; 85 |
| And waiting for a core | | 11; 13 | 14; 16 | 16; 18 |
| The link's thread, % running | | 88; 89 | 95; 94 | 98; 95 |
| The disk, % busy | | 24; 21 | 30; 26 | 34; 31 |
| Mean wait for a quorum, ms | 70 to 80; 80 to 150 | 231; 807 | 255; 937 | 309; 939 |
| In the gateway | | 85; 1,499 | 151; 4,058 | 178; 4,635 |

Load machines dealt keys in 96, 115 and 144 s, enrolled in 79, 134 and 138 s, and created groups in 81, 84 and 85 s.

**Why the last were last.**
- After the region's cut, five leaders on slow hosts refused 3,500 to 9,700 posts a second for their node's thread, averaged over 90 s, and kept their shards. That is XP30.
- After the 19, a typical slow sender was accepted by a survivor within 3 s, was never brought up to date there, and dialled again 35 s later. Survivors were full of connections, and their deliveries lagged by 1.5 to 9 s.

## The second run

**The question.** That run led to the fixes of XP30, [XP40](../bugs/xp40-one-shards-window-collapsed.md) and [XP41](../bugs/xp41-delay-held-the-write-limit-under-its-floor.md), which have run only in models and on nine relays. Do they bring the longest sends within 10 s and 20 s?

It was of `044208c6`, with the same seed and rig, and 40 s of overtime. **Nothing was lost or owed, and P14 holds. P2 breaks by 3 s, and both musts are missed.**

| | Must | `598afa08` | First run | This run |
|---|---|---|---|---|
| The longest send after the region's cut: the median part; the worst | 10 s | 8.4 s; 26 s | 48 s; 133 s | **10.9 s; 22 s** |
| After the 19 | 20 s | 130 s | 43 s; 50 s | 15.6 s; **23 s** |
| The longest removal | | 91 s | 58 s | 13 s |
| Records a second, in the 20 s after the 19 | | 34,000, then 12,000 | 90,000 to 132,000 | 102,000 to 168,000 |
| Wait p50 and p99 in the median window, before any fault | | 0.33 s; 2.0 s | 0.59 s; 16 s | 0.33 s; **3.1 s** |
| With all forty back | | 0.33 s; 0.66 s | 0.66 s; 7.3 s | 0.29 s; **2.0 s** |
| After the 19 | | 29 s; 151 s | 4.5 s; 31 s | 2.2 s; 8.1 s |
| The drain's deliveries have ended | 550 s | 510 s | About 420 s | About 330 s |

The hosts were quieter than in the first run, so the two do not show what the fixes gain by themselves. Phones were 9 ms late to act at p99, and 0.6 s late to read.
With no fault, p99 was worse than at `598afa08`, which was not traced. A tenth of the survivors had over three cores withheld then.
Each survivor compressed its samples at about 135 s, which took about a second. The samples of the 19 were not kept.

| Of the 21 survivors, with no fault; and from 135 to 150 s | The limit | Half | 90% | Last |
|---|---|---|---|---|
| Cores computing | | 1.3; 2.0 | 1.5; 2.3 | 1.5; 2.4 |
| Cores in the kernel | | 2.4; 2.5 | 2.6; 2.7 | 2.7; 2.8 |
| Cores withheld by the host | | 1.0; 0.5 | 3.3; 1.3 | 4.0; 2.8 |
| Cores idle | | 3.5; 3.0 | 3.9; 3.5 | 3.9; 3.7 |
| The node's thread, % running | | 47; 74 | 55; 86 | 58; 88 |
| The link's thread, % running | | 85; 93 | 97; 96 | 99; 97 |
| The disk, % busy | | 16; 16 | 26; 21 | 31; 24 |
| Mean wait for a quorum, ms | 70 to 80; 80 to 150 | 155; 774 | 163; 901 | 171; 1,011 |
| In the gateway | | 5; 247 | 13; 467 | 16; 786 |

Load machines dealt keys in 72, 78 and 90 s, enrolled in 60, 62 and 63 s, and created groups in 82, 83 and 84 s.
Machines still wait for their links. What is left of the stalls is [N590](../bugs/n590-a-regions-loss-at-the-peak-stalls-sends.md).

## The third run

**The question.** The second run's counters show relays whose devices' packets queued for seconds while heartbeats passed, so that they limited nothing and were referred more devices. Relays now time their writes to devices. That helped four relays on one machine.
Does it bring the longest sends within 10 s and 20 s, or does it hold every relay's limit down at the peak? Only forty machines fill their links in that way.

It was of `39cd356c`, with the same seed and rig. **The faults were struck 8 s late,** so the region was cut from 37 to 47 s, and the 19 were lost at 138 s. Only 12 s of load followed, and then the drain's crowd came.
**Nothing was lost or owed. The tail with no fault is shorter, and so is the stall after the cut. After the 19 it is longer. Both musts are missed, and P2 breaks by 9 s.**

| | Must | Second run | This run |
|---|---|---|---|
| Wait p50 and p99 in the median window, before any fault | | 0.33 s; 3.1 s | 0.39 s; **1.4 s** |
| The longest wait in that window | | 20 s | 4.0 s |
| p50 and p99 with all forty back | | 0.29 s; 1.8 s | 0.36 s; 1.3 s |
| The longest send after the region's cut: the median part; the worst | 10 s | 10.9 s; 22 s | 8.4 s; **15 s** |
| After the 19 | 20 s | 15.6 s; 23 s | 18.4 s; **27 s** |
| Wait p50 and p99, from 5 s after the 19 until the load ends | | 1.8 s; 7.3 s | 4.7 s; 15 s |
| Samples with a write limit of 10,500 or less: before any fault; after the 19 | | 2.1%; 0.6% | 1.5%; **49%** |
| Samples with a delay to devices over 150 ms, likewise | | | 2.2%; 24% |
| The longest removal | | 13 s | 14 s |

These are single runs on different machines. This one's processors were slower: the same log took 1.6 cores of the median relay, and not 1.3. Its hosts withheld less. So neither the p50 nor the p99 can be put down to the change alone.
Phones were 6 ms late to act at p99, and 0.7 s late to read.

| Of the 21 survivors, with no fault; and from 143 to 150 s | The limit | Half | 90% | Last |
|---|---|---|---|---|
| Cores computing | | 1.6; 2.1 | 1.7; 2.3 | 1.7; 2.4 |
| Cores in the kernel | | 2.5; 2.6 | 2.6; 2.6 | 2.7; 2.7 |
| Cores withheld by the host | | 0.5; 0.4 | 2.5; 1.4 | 3.0; 3.5 |
| Cores idle | | 3.2; 2.8 | 3.9; 3.2 | 4.2; 3.5 |
| The node's thread, % running | | 56; 75 | 64; 80 | 70; 84 |
| The link's thread, % running | | 94; 94 | 97; 97 | 97; 98 |
| The disk, % busy | | 20; 15 | 26; 22 | 30; 28 |
| Mean wait for a quorum, ms | 70 to 80; 80 to 150 | 183; 1,107 | 222; 1,519 | 222; 1,770 |
| In the gateway | | 25; 832 | 64; 1,675 | 72; 2,702 |

Load machines dealt keys in 87, 101 and 112 s, enrolled in 59, 62 and 65 s, and created groups in 82, 84 and 85 s. Machines still wait for their links, whose one thread is full even with no fault.

**Why the last were last.**
- After the cut, no one relay held the slow senders. Twelve parts of 64 had a send over 10 s. Six of those senders had just moved to `n002` or `n009`, whose deliveries were 0.8 and 2.4 s late. They were not traced further.
- After the 19, the write limits of most survivors fell to their floor or under it, and records were held for up to 7 s. The new signal had a part in that, which is [TL1](../bugs/tl1-a-queue-to-devices-held-records-for-seconds.md).
- From 148 to 152 s, two leaders refused up to 11,000 posts a second for their node's thread. From 150 s the drain's crowd filled every relay, so a sender that moved then was shut out for seconds.

**What was kept.** The signal stays in a relay's reported delay, and cuts the write limit only while records wait under 200 ms. That form has not run at this size.
