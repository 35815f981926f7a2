# Faults under load, up to release 0.1.0

## Under load, on one machine

`hawser-load run workloads/NAME.toml --out DIR` ([how it works](../../docs/load.md)): 10,000 devices, 600 sends/s with churn, round trips
of 70, 80 and 150 ms. A *stall* is the longest wait from a send to its acknowledgement. Most are single runs, at `70c2411`, on a 32-core
machine shared with other work, built without link-time optimisation. Every promise held in each.

| Workload | Fault | Longest stall | Goal |
|---|---|---|---|
| `failover`, four runs | The leader is killed, loses power, is paused, is cut off, or is wiped | 1.1-1.5 s | 3 s |
| | It comes back with a 15 s old disk | 1.8-2.1 s | 3 s |
| | Four of nine lose power | 2.1-2.2 s, but **3.4 s** in one run | 3 s |
| | A region is lost for good | 2.2-2.4 s, but **3.4 s** in that run | 3 s |
| `minority` | 19 of 40 are lost for good, with seed 2025530503 | 3.1 s; 4.6 s with the relays on three cores | 5 s |
| | With seeds 90311764 and 418800217 | 2.7 s and **29.7 s** | 5 s |
| `minority-worst` | The largest region and five more | 2.5 s | 5 s |
| `flapping` | A leader, then a region, is unheard | 2.5 s | 3 s |
| | A region's links fail for 1.5 s in every 4 | 2.1 s | 3 s |
| `ailments` | Syncs take 1 s on the leader, then on a minority | 1.4 s, 1.5 s | 3 s |
| | Clocks are 40 days ahead, likewise | 0.5 s, 1.2 s | 3 s |
| | Disks are full, likewise | 0.5 s, 1.2 s | 3 s |
| `blackout` | Every node loses power for 5 s | 8.4 s | 10 s |
| | All regions are cut from each other for 10 s | 11.5 s | 15 s |
| | Two regions lose power for 5 s | 8.3 s | 10 s |

- **The 3.4 s** came beside the run on three cores, at a load average of up to 420, and the median delivery took 233 ms instead of 126.
  The same build gave 2.2 and 2.4 s afterwards.
- **The 29.7 s** was a joiner whose adder went offline 85 ms after asking, long before the fault. [Another member now makes such an
  addition](../decisions/additions-outlast-their-askers.md), and that seed stalls for 2.6 s.
- At `86b30a4`, with shards on fewer leaders, `failover` stalled for at most 2.2 s and `minority` for 3.3 s, in one run each.
- The `blackout` figures are from before a cold start waited 1.8 s. At `a2c916f` the two power cuts stalled for 9.93 s and **10.03 s**, and the partition for 11.9 s. Two runs on a saturated machine [missed the goal for both power cuts](../bugs/r3-restored-founders-formed-a-second-cluster.md), and [so did a later one](../runs/the-eased-checks-were-looked-at-again.md#two-goals-that-are-still-missed), with 11.0 and 11.2 s.
- In `blackout`, the report gives the last of the first three power cuts 11.5 s too, as its span runs up to the partition.

With fresh seeds, at `2bb84ee` unless marked, and load averages of 130 to 410. Every promise held.

| Workload | Seed | Longest stall | |
|---|---|---|---|
| `failover` | 491802180, at `2c736f6` | **5.1 s** | An idle joiner was on a dead node, we infer. All others waited at most 2.2 s. |
| | The same seed | 2.2 s | |
| | 1009 | 2.2 s | Chosen because an adder leaves after 80 ms, which would have cost 33 s |
| | 295089668 | 2.5 s | |
| | 546043999 | **5.8 s**, and 2.4 s in the other seven faults | The median delivery took 1.4 s before the first fault struck, and the election over 4 s. We suspect the shared disk. |
| `minority` | 287054514, at `2c736f6` | 4.96 s | For 8 s before the fault the median delivery took 0.8 s, and some sends 10 s. We suspect the shared disk, but did not trace it, and 1 s syncs on every node gave only 4.6 s at a third of the size. |
| | 966842720, 329583538 and 262784659 | 2.7 s in each | |

**The generator changed between the first two rows.** A joiner's user may press send before the device has heard of its seat. From the second row on, and in the later runs here, the device was
told that its user is waiting (`Device::expect_news`, which the web app calls when its page is shown), and checked its link. In an app that does not
say so, an idle joiner on a dead node waits for its next ping, up to 20 s. The generator [no longer says so](../runs/the-eased-checks-were-looked-at-again.md), so a new run can show that as a stall.

Deliveries have a longer tail than sends, because of the quiet listeners: in `failover` the p99 was 2.0 s and the worst 34 s, or
[9 s if they ping every 4 s](../decisions/only-the-watched-ping-often.md). The worst in `minority` was 20 to 65 s, and in `blackout` 75 s.
In the runs with fresh seeds, every delivery of over 22 s was to a listener that went offline before it had the message, and so includes its absence. The longest was 200 s.

Earlier runs were worse. `failover` stalled for 13.5 s on the region's loss, and `blackout` for 12.4 and 19.7 s. One run of
`minority`, on a machine with several times more work than cores, failed outright: the relays kept losing touch, and 7,749
deliveries and requests were still owed at the end. The journal has what was changed. `minority` also stalled for 8.0 s in [the audit](../../docs/reliability.md#the-audit), and for 3.7 s
with the same seed before [dials were made brisker](../decisions/suspect-early-switch-late.md).

## On separate machines

Nine two-core VMs in three regions, with round trips of 70, 80 and 150 ms made by the network, and four more for the phones: 25,000
devices, 1,875 sends/s and `failover`'s churn. Power cuts were real, and lost what was not synced. Each run was
`hawser-load play workloads/machines/NAME.toml --part I/4 ...` and then `merge`, so the relays' disks were not searched (P8).
**Every promise held in all three runs.**

| `faults`: 602,346 sends, all acknowledged | Longest stall at `1942f9d` | At `d92fdf4` |
|---|---|---|
| A node loses power | 1.4 s | 1.4 s |
| A node is unplugged, and then loses power | 1.5 s | 1.6 s |
| A node is destroyed, and a new machine takes its name | 1.5 s | 1.5 s |
| A region is cut off for 20 s | 2.8 s | 2.8 s |
| Four of nine lose power | 8.1 s | 3.0 s |
| All lose power for 5 s | 68 s | 54 s |
| A region and one more node are destroyed | 24 s | 24 s |

The last two rows match joiners whose sends waited for an adder that had gone offline, though we no longer have the records. The plan has one
that left 0.13 s after asking and came back 19.5 s after its joiner's send; [that is now mended](../decisions/additions-outlast-their-askers.md). Two
more, of 65 and 49 s, asked in the power cut to all and 1.3 s after a node's. The first of those no relay could have heard. The median message sent as all power failed waited 12 s. In the second run the replacement
was slow to come, so the later faults struck 26-28 s late, each still within its own row's span. Listeners on a dead node took
21 s to move in the first run, and under 3 s at p99 in the second.

**`random-faults`**, at `40cb19b`: 43 faults in ten minutes, one at a time. They were power cuts with and without an emptied disk, kills,
pauses, isolation, one-way cuts, a cut between just two regions, disks held to 20 operations a second, and 10% packet loss. Of 1,129,462
sends one was moot and the rest were acknowledged, and all 51 million deliveries were made. The delivery wait was 160 ms at the median and
5.1 s at p99. The cut between two regions was the worst, with waits of 10 s and leaders away from home for 40 s. `05fb070` addresses
both, and has been tried only in simulation.

### Forty relays

```
hawser-load play workloads/machines/peak-faults.toml --shift 900 --overtime 60 --stand-in --part I/48 ...
```

This has 2 million devices, 18% of them online so that 21 relays can hold them, and 45,000 sends/s, which is 30% of the peak. It ran on 40 six-core relays and 48 load
VMs, at `7842d12` with the fix of `4208939`, which is before shards were gathered on fewer leaders. [The settings](../runs/performance-up-to-0-1-0.md#capacity) include a 1.5 s election
timeout. **Every promise held:** 6,738,253 sends were acknowledged, 498 million deliveries made, and nothing was owed when the 130 s drain ended. The relays'
disks were not searched (P8).

| | Longest stall | Deliveries | Stall in the first run |
|---|---|---|---|
| 300 rotations and 10 removals in the 8,000-member group | | No change in the overall p99. The costliest commit had 1,009 encryptions. | |
| A leader loses power for 10 s | 3.4 s | p99 2.0 s at worst. It served again 47 s after its restart. | 5.7 s |
| A region of 13 loses power for 10 s | 6.8 s | p99 4.7 s at worst. Its devices were served from abroad for about a minute. | 10.2 s |
| 19 are destroyed: the largest region and five more | 29 s | p99 8.4 s at worst. After 15 s the median was 0.4 s, and p99 under 0.8 s. | 87 s |

All three stalls miss the goals of 3 and 5 s. We did not trace the 29 s, but the plan has a joiner that would wait 28 s if its adder, which left 5 s after asking, had not been served by then. None of the 21 survivors stopped serving. Most were at their limit of connections through the
drain, and nothing then balanced devices among relays (they are now referred within a region, which adds no room to one that is full); none used over 85% of its cores or of its 24 GiB at the one time that we looked. A few deliveries waited up to 177 s. On one machine, such waits were those of a joiner whose adder had gone, or of listeners that went offline while on a dead node.

**The first run failed**, at `f1de94c` on eight-core relays: 162 million deliveries were still owed, and 13 requests were flagged under P14. The survivors shed their devices
184 times in a minute, and the median wait rose to 23 s. The merge could not tell whether anything was lost. Since then relays
[keep their devices through a stall](../decisions/a-stalled-node-keeps-its-devices.md) and [pace their writes](../decisions/govern-the-way-out.md). The workload and its limits
are unchanged, but **the harness's shifts are not**: 43,200 offline devices connect at a time, not 25,600, and their turns are shorter. The old ones could not have finished
in time. [The journal](../decisions/overtime-and-lost-parts.md) has that, and a rehearsal at a quarter of the size, which failed.

## Forty relays on thin links

```
scripts/flood-tide --out DIR
```

This plays [`flood-tide.toml`](../../workloads/flood-tide.toml) on forty real relays and eight cores. Each relay's link carries 20 Mbit/s, in and out together, so the cluster can log
about 280 messages of 2 KB a second. It is offered 50 a second throughout, and 1,250 from 10 to 30 s. At 15 s, 2,500 offline devices join the 1,280 that are online. At 22 s the region of 14 relays loses power for 10 s.
Heartbeats are 300 ms apart, and the election timeout is 2 s.

| | Before [N106](../bugs/n106-a-surge-put-every-relay-out-of-touch.md) was fixed | After | Again, at `51231dd` |
|---|---|---|---|
| Verdict | Every promise held | Every promise held | Every promise held |
| Sends acknowledged, and moot | 36,115 and 38 | 36,088 and 65 | 36,074 and 79 |
| The backlog was gone by | 260 s, after traffic had ended at 240 s | 230 s | 230 s |
| Delivery, median and p99 | 81 s, 218 s | 48 s, 184 s | 45 s, 177 s |
| Removal, median and longest | 24 s, 204 s | 3.2 s, 51 s | 1.9 s, 29 s |
| Returning devices caught up, p99 | 238 s | 4.9 s | 13.7 s |
| Load average of the 32-core machine | 35 to 102 | 41 to 128 | 36 at the start, and 35 at the end |

**The backlog clears by itself and nothing is lost, but slowly.** If nothing were wasted it would be gone by about 130 s. While the region catches up, most relays are out of touch and take no new devices, which is [a known issue](../bugs/n131-catching-up-stopped-the-others-writes.md).
The leaders' links were full throughout. The eight cores were half busy before the surge, and up to 97% busy while devices kept dialling, so they added to the waits. Other work also took them for the second run's last minute.

**One later run failed as behind (P12).** It was the first since [N126](../bugs/n126-one-burst-throttled-slow-disks-for-good.md) changed the limit. It had a debug build, a low priority, no cores of its own, and a load average of 48 at the start and 96 to 203 from then on.
33,412 sends were acknowledged and 226 were moot, and 2,515 had no answer after six minutes. Median delivery took 124 s, and the longest removal 21 s. No other promise was broken.
Two more debug runs at a load of 55 to 300 [held every promise](../bugs/n131-catching-up-stopped-the-others-writes.md), so the load is the likelier cause.

**Another run cleared its backlog, and failed P9.** It had a release build of `ee4eeaf` without link-time optimisation, eight cores, and a load average of 58 at the start and 24 at the end. 36,086 sends were acknowledged and 67 were moot.
Delivery took 52 s at the median and 172 s at p99, and the longest removal 75 s. One newcomer could not read two messages that were sealed before it was added, which [has since been fixed](../bugs/n141-a-newcomer-had-a-hole-in-a-senders-messages.md).
With that fix, a run on `7b938cb7` held every promise. 36,053 sends were acknowledged and 100 were moot. Delivery took 50 s at the median and 187 s at p99, and the longest removal 90 s.

**Smaller frames and socket buffers were tried, and not kept.** In [two runs with them and two without](../bugs/n131-catching-up-stopped-the-others-writes.md) every promise held. Relays lost touch with a peer a quarter as often, but the waits were much the same.

Three earlier runs had twice the devices and ordinary traffic, and a surge of 3,000 a second, all before N106 was fixed:

- On links of 40 Mbit/s every promise held, but the backlog was gone only at 275 s, after traffic had ended at 180 s. The cores were full.
- On links of 3,000 packets a second, ordinary traffic alone filled the leaders' links. **That run failed as behind:** 9,131 of 78,377 sends had no answer after six minutes, and hardly a relay was ready. It found no fork.
- The same with `flight_messages = 4` looked no better, and we stopped it after 100 s.
