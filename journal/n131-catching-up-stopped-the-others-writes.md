# Relays that catch up on thin links hold up everybody's writes

Bug: N131

Open: When several relays come back after an outage and the links between relays are thin, feeding them can put the healthy relays out of touch, so that messages wait and new connections are refused for minutes; nothing is lost, but in one simulated run the backlog had not cleared five minutes after traffic ended.

**How it showed.** In [`flood-tide.toml`](../docs/reliability.md#forty-relays-on-thin-links) most of forty real relays were out of touch for about two minutes after a region came back. In one run none was ready for about a minute, and the cluster
logged as few as 63 records a second, of the 280 that its links carry. That run had a surge too, and its cores were nearly full.

The simulator shows it with neither. Nine nodes have links of 500 KB a second, and 20 messages a second would take half of the leader's. With three nodes down for a minute, writes keep pace. When those come back, writes fell to
under an eighth of what was offered in each of 23 seeds, and stopped altogether in 22, often for 30 s or more. Of the first eight seeds, seven had cleared the backlog within five minutes of the end of traffic. Seed 8 had not.

So more work means less useful work, and a minority's return does what its absence did not. That breaks P17 of [the promises](../audit/promise-list.md).

**Cause.** By reading, [N106](n106-a-surge-put-every-relay-out-of-touch.md) limits only what a leader lets into its log. A follower that is behind is sent frames of 256 KiB as fast as its connection takes them, and they share the link with
the heartbeats to everybody else. We infer that each change of leader then begins the same work again.

**What was tried.** With frames of 32 KiB, writes kept pace in all of eight seeds. That was not kept, because it has not been run on real relays, and may only suit the simulator. Its link is one unbounded queue of whole frames, where real
connections share a link packet by packet. It also changes the peers' protocol, and its cost on fast links was not measured. Try it with `scripts/flood-tide` first.

**A ration for followers that are behind cured the simulator and made real relays worse, so it was undone.** It applied to a follower that had not kept up and was still to be sent committed entries, while the others made a quorum.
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
