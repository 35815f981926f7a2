# At the peak, a morning fills the thread that applies the log

Bug: XP34

Found by: [the worst morning on many machines](../runs/the-worst-morning-on-many-machines.md).

Open: At Harborline's peak, one thread of every relay is over half full. A morning with a region lost too collapsed a recent build. The causes that were found are fixed, but that has not been run again at full size.

**How it showed.** On forty relays with edges, the node's thread was 74% busy in the peak alone, and 87% once the morning began. After a region's power cut, 9 million of 30.5 million sends were never acknowledged.

**Cause,** from that run's counters and the code. The thread was only the first of five steps, each of which made the next worse.

1. **Full leaders kept their shards** ([XP30](xp30-a-saturated-leader-keeps-its-shards.md)). Their refusals cost them about what messages do, and each sender came back within a second, however often it was refused.
2. **The lost region's edges gave up their 300,000 devices.** An edge tried its own region's 14 relays first, at 500 ms each, and gave one abroad no longer, which is about what a dial to the farthest takes on idle links. After one second it told every device to leave at once.
3. **Edges left relays that were only late,** 255 times, and each move had about 9,000 devices greet again.
4. **Relays with 18,600 devices each stalled, and stayed so.** While all are stalled, a device whose user waits dialled every 7.5 s, and soon every user was waiting. From 250 s the median relay's link was full with 50,000 packets a second coming in, and 1,200 to 2,400 dials, while it wrote only 3,000 times. Its thread was under half busy by then.
5. **A full relay closed those dials without a word,** so none learnt of an idle edge.

A profile of the thread during a morning on one machine was flat. No function of ours had over 3%.

**Fix.**

| Step | Now |
|---|---|
| 1 | Shards are shared out. A device doubles its wait for a message that keeps being refused, up to 2 s. Reads of history get 4 ms of a round, and [packing](../decisions/every-hop-is-packed.md#packing-off-the-nodes-thread) is off the thread |
| 2 | After three silent relays an edge [tries another region](../../crates/relay/src/edge/search.rs), and allows 1.5 s for that. It keeps its devices for as long as relays would take to greet them, and for as long as relays say that all are stalled |
| 3 | Each move doubles its patience, up to eight times |
| 4 | In a general stall, a waiting device's dials slow to one a minute |
| 5 | A relay that knows of an edge with room finishes the handshake, and names it |

**Measured** on one quiet machine, in three alternating pairs. Nine node threads had a twentieth of a core each, and 12,000 sends a second came for 20 s, with a morning. That is about what three such leaders can take.

| | Before | After |
|---|---|---|
| Deliveries, at p99 | 12.3, 0.5 and 6.0 s | 1.3, 2.1 and 1.7 s |
| Refusals for each message | 0.29, 0 and 0.12 | 0, 0.01 and 0.01 |
| Leaders, at most | 4, 3 and 3 | 7 in each |

Both versions recovered there. Steps 2 to 5 need more devices than one machine holds, and have run only in tests of their parts.

**Not built.** Letting the oldest refused senders in first would at best halve the longest wait, and would cost the full thread a table. An edge cannot take devices while all relays are stalled, as a device that is not greeted dials again.

**What is left.** One thread still applies every log, and on shared VMs the peak alone takes 60 to 70% of it. The worst morning has not run on forty relays again.

**Tests.** `audit/bugs/peak/xp34_xp30_full_threads.py`; the simulator's `full_threads` scenes; `uplinks::`; `a_message_that_keeps_being_refused_backs_off_to_a_few_seconds`;
and `in_a_long_stall_of_all_relays_a_device_whose_user_waits_dials_no_more_than_any_other`.
