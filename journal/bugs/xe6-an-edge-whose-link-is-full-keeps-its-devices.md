# An edge whose link is full keeps its devices, and they wait for over a minute

Bug: XE6

Found by: the independent test of edges at `598afa08`. What follows is of that commit.

Open: An edge whose link is full sends its devices away, but is sent more whenever it has emptied. Some then wait for about 20 s.

**Harm:** hang. **Takes:** an ordinary fault, or plain load: the link carries half of what the edge's devices need.

**Steps.** Three relays and one edge have 600 phones. The relays have room and sound links. The link from relays to edge is limited to 6 Mbit/s, and the phones' groups carry 12. In the control that link has room.

**Expected:** the edge passes devices on within seconds. **Got:** nearly all 600 stay for 25 s. The edge drops its relay for lagging three or four times in 70 s, and every device greets again. From 80 to 330 are still there at the end.

| Link, Mbit/s | The control's p99 | p99 | Longest |
|---|---|---|---|
| 6 | 0.17 s | 67 s | 76 s |
| 6 | 0.06 s | 66 s | 92 s |
| 20 | 1.4 s | Still owed after 60 s of drain | The same |

Five more runs at 3 to 20 Mbit/s had a p99 of 35 to 87 s. In one a message was seen by nobody for 74 s, so this too can give the lead of XE2, where there are edges.
Two controls at 20 whose link had only five times the need also failed, at 16 and 21 s: see the leads.

**Promise:** docs/operations.md, Edges: a slow or full edge passes some on (R34). P17: more load never means less useful work.

**Cause:**
- Confirmed: at 20 Mbit/s the edge reported a delay of at most 140 ms, while its pings fell 5 s behind. It times an Echo (`Link::delay`, crates/relay/src/runtime/edge/uplink.rs:58). An Echo is a control frame, which passes the feeder's queue (runtime/edge/feeding.rs:190). So the edge and its relay seldom find it slow.
- Read: live records go strictly first (`Served::poll_frame`, edge/served.rs:161), and flow for every granted group, even if its readers are behind and cannot use them. So after each new greeting the pages starve, and a device that is behind can neither read nor send.
- Read: nothing else frees that device. Its pings are answered by the edge. It has no timer once it has a Head. `Pages::stranded` needs 15 s, and each new relay resets it (gateway/restart.rs).

With the command line and a link of 500 kbit/s, one reader got nothing for 35 s, and was 50 s late (one run).

**Rule:** an edge's delay is that of its slowest queue, measured through that queue: by its own Pings, and by the age of its oldest read.

**Fix, in part.** The edge's delay now includes the wait of its Pings, unless the link is silent. In one run, which still counted silence, at 6 Mbit/s, on a busy machine, 500 of the 600 left within 10 s, and the edge dropped its relay once. But about 30 stayed, with the link still full and a delay of 400 ms, which is too little to count as slow. The p99 was 37 s, and the longest wait 58 s.

The age of its oldest read was left out. An edge cannot tell its own full link from its relay's, and in a crowd it would give devices to the relay that has least room for them ([XP20](xp20-busy-edges-gave-their-devices-to-the-relays.md)).

**A second part.** An edge's gateway that has at most 256 reads refers the devices whose page has not come in 3 s. A crowd is left alone. In one run at 6 Mbit/s, on a busy machine, the p99 was 13.6 s and the longest wait 22 s.
The edge now empties within 15 s. But it then looks quick, and was refilled twice, to 244 and to 127 devices. A relay would have to remember how many devices an edge's link carried.

**Tried.** [A node that had been very slow with many devices](../tried/refill-an-overloaded-node-slowly.patch) took a minute to be filled again, so that a full link would show before it had too many. It gained nothing in one run of each, on a busy machine.

| | p99 | Longest | Refilled to |
|---|---|---|---|
| Without | 8.7 s | 15.6 s | 106 and 86 |
| With | 8.9 s | 18.8 s | 59 and 96 |

This link is full with under 60 devices, and a delay of 400 ms is too little to count as very slow. The change also broke two tests, in which a relay that has recovered must have its devices back in seconds. It was undone.
Both runs were within the script's 10 s, which the earlier one was not.

**Test.** `audit/bugs/edges/xe6_an_edge_with_a_full_link_keeps_its_devices.py`. It held in those two runs, by about a second, and has failed in all earlier ones.
