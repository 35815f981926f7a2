# Relays that catch up on thin links hold up everybody's writes

Bug: N131

Found by: a run of `workloads/flood-tide.toml` on forty relays; by whom is not recorded.

Fixed by [letting followers fetch at their own pace](../decisions/followers-fetch.md). What follows was written before that.

**How it showed.** In [`flood-tide.toml`](../runs/faults-under-load-up-to-0-1-0.md#forty-relays-on-thin-links) most of forty real relays were out of touch for about two minutes after a region came back. In one run none was ready for about a minute, and the cluster
logged as few as 63 records a second, of the 280 that its links carry. That run had a surge too, and its cores were nearly full.

The simulator shows it with neither. Nine nodes have links of 500 KB a second, and 20 messages a second would take half of the leader's. With three nodes down for a minute, writes keep pace. When those come back, writes fell to
under an eighth of what was offered in each of 23 seeds, and stopped altogether in 22, often for 30 s or more. Of the first eight seeds, seven had cleared the backlog within five minutes of the end of traffic. Seed 8 had not.

So more work means less useful work, and a minority's return does what its absence did not. That breaks P17 of [the promises](../../audit/promise-list.md).

**Cause.** [N106](n106-a-surge-put-every-relay-out-of-touch.md) limits only what a leader lets into its log. A follower that is behind is fed as fast as its connection takes frames, and they share the link with
the heartbeats to everybody else. A heartbeat can overtake neither a frame, of 256 KiB, nor what the kernel holds unsent, up to 512 KiB. With a 39th of 20 Mbit/s, that is 12 s. We infer that each change of leader then begins the same work again.

**Smaller frames and socket buffers were tried, and undone.** Both lanes cut their frames at 32 KiB, and a socket held 32 KiB unsent. That does not pace catching up.

In the scene above, at least 61 of 100 messages were then acknowledged in every 5 s, in each of eight seeds. With `snapshot_bytes: 1`, so that snapshots and history are sent instead of the log, it was at least 62.
But with a fifth of the messages on links a fifth as fast, one of the six healthy nodes was out of touch for 39 to 56 s of the first minute, in each of 16 seeds.

**It did not cure real relays.** These are runs of `scripts/flood-tide`, one at a time, with release builds without link-time optimisation and eight cores of their own. The rest of the machine was busy. All but the first had one trial build, which read the sizes from its environment.
Counts are of the first 250 s, and include the surge. The relay-seconds are those for which the 26 relays that kept power were not ready.

| Frame, unsent and append, in KiB | Peers found out of touch | Elections won | Relay-seconds not ready | Delivery, median and p99 | Longest removal |
|---|---|---|---|---|---|
| 256, 512 and 256, as now | 4,108 | 287 | 2,705 | 44 s, 157 s | 57 s |
| The same again | 3,852 | 294 | 3,187 | 53 s, 207 s | 76 s |
| 32, 32 and 256 | 908 | 215 | 2,051 | 42 s, 153 s | 36 s |
| The same again | 1,041 | 278 | 2,831 | 46 s, 177 s | 59 s |
| 32, 512 and 32 | 3,066 | 265 | 2,652 | 41 s, 163 s | 51 s |
| 32, 32 and 256, with bulk frames of 256 | 879 | 192 | 2,394 | 40 s, 159 s | 60 s |
| 32, 32 and 32, with bulk frames of 256 | 817 | 144 | 1,385 | 43 s, 149 s | 44 s |

With 32, 32 and 256, relays lost touch with a peer a quarter as often. The other figures are a little better on average, but their ranges overlap.
In every run there were still times when none of the 26 was ready. Every backlog cleared. Every promise held, except in the run before last, where one device could not decrypt one record (P9). That build lacked the fix for
[N141](n141-a-newcomer-had-a-hole-in-a-senders-messages.md), which shows in the same way, but the record was not kept, so we have not shown that it was that bug.

Smaller frames alone cure the scene and do little for real relays. The simulator's link is one queue of whole frames, and has no kernel's buffer before it.
Smaller appends did best, in one run, but a follower gets two a tick, so a shard that was offered 30 MB a second on loopback carried 18.

**What it would cost.** It changes the peers' protocol. These figures are from the `throughput` example, with three nodes, an optimised debug build and one run each. For the larger entries its `ENTRY_BYTES` was changed.

| Entries a second | Cores a node, before and after | p99, before and after |
|---|---|---|
| 60,000 of 300 bytes | 0.37, 0.35 | 13 ms, 11 ms |
| 4,500 of 20 KB | 0.24, 0.26 | 12 ms, 12 ms |
| The same, on a shared link of 2 Gbit/s | 0.27, 0.30 | 20 ms, 19 ms |
| 12,000 of 20 KB | 0.52, 0.57 | 22 ms, 13 ms |

All kept pace. These links have no distance. On a long fast link, a busy node would have to refill a socket more often to keep it full, and that cost was not measured. Nor was the time to send a large snapshot.

**Why it was undone.** Messages waited about as long on real relays, and its cost on long fast links, which are the usual ones, is unknown. It also changes the course of every simulated seed, and
`honest_members_keep_going_whatever_attackers_send` then saw a message of a missed epoch read once in its 48 seeds, where it demands five. No promise broke, and over 384 seeds the path was taken about as often (384 times before, and 357 after).
But the test could pass only with other seeds, and we did not change them for so small a gain.

**Before that, a ration for followers that are behind cured the simulator and made real relays worse, so it was undone.** It applied to a follower that had not kept up and was still to be sent committed entries, while the others made a quorum.
Such a follower got 1.25 times what the log grew by, and beyond that an allowance that all of the leader's shards shared. The allowance began at 32 KiB a heartbeat, and grew by a quarter whenever it was used up.
It shrank by a third, to no less than 8 KiB, while most beacons spent a heartbeat or more in queues.

In each of the first eight seeds at least 81 of 100 messages were then acknowledged in every 5 s, all nine nodes served within 35 s, and the backlog cleared. But `scripts/flood-tide` was run twice with the ration and twice without,
in pairs at nearly the same time, with optimised debug builds. Every promise held in all four runs. The machine's load average was 55 to 300, so the times say little.

| | With the ration | Without |
|---|---|---|
| Elections won, with those at the start | 257 and 322 | 90 and 83 |
| Times that a relay stopped being ready | 206 and 138 | 86 and 32 |
| Fewest ready of the 26 that kept power, sampled every 10 s | 0 and 0 | 15 and 18 |
| Delivery, median | 99 s and 58 s | 83 s and 62 s |

The cause was not traced. We suspect that in a surge healthy followers also count as behind, so that the ration keeps them out of touch. The next thing to try is to ration only followers that have been away.

The ration also left out the bulk lane, which carries snapshots and history. With `snapshot_bytes: 1` in the same scene, so that the missed log is trimmed away, writes still fell to 23 of 100 in each of eight seeds, and stopped for a time in three.

**Test.** `nodes_that_catch_up_on_thin_links_do_not_stop_the_others_writes` is expected to fail. It demands half of what is offered in every 5 s, which none of those seeds came near.
