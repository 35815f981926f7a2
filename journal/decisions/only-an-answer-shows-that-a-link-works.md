# Only an answer shows that a link works

**The problem.** A link can bring records and carry nothing up, and a removal then waited for three minutes ([XE2](../bugs/xe2-a-device-stays-on-a-link-that-carries-nothing-up.md)). It should take 3 s at most.
But a Pong is as late on an honest 3G link, behind a long upload or a burst of records, and a device that left such a link would start its upload again, perhaps for ever.

**The rule** is in `connection/uplink.rs`. While its user waits, a device pings 400 ms after its last answer, whatever else it hears. An answer is a Pong or its own message. The ping's time is counted without what is ahead of it:

- *Going up,* that is the bytes sent since the last ping, at 16 kbit/s, or at a quarter of the rate that the last Pong showed. A ping also goes ahead of any upload that may take over a second, so a link that is dead already is found as soon for a large commit as for a short message.
- *Coming down,* it is the relay's queue. A record has its time in the log, and Ready gives the least lag between that clock and the device's. So the device knows how long each record was queued at most. A relay writes in order, so the Pong is late once a record comes that was logged after it was due.

The silence of a link is judged as before. Either suspicion dials another relay, and the link is kept until that answers or the Pong comes.

**Options that were not taken.** These were reasoned about, and not built.

| Option | Why not |
|---|---|
| Other frames extend a ping by a fixed time | For 3 s it must be under 1.5 s. But 64 kB of live records take 2 s at 256 kbit/s, so honest links would be left |
| Each byte that comes buys time, at the slowest rate | Chatter of 4 to 25 kB/s looks like a saturated slow link. A removal would wait until the credit ran out, for up to 16 s |
| Ask the transport what has been acknowledged | A browser cannot. A proxy acknowledges what it never passes on |
| Count ignored Asks and Commits as Posts are | Four repeats take 18 s |

**Cost.** One Ping and Pong for a request that takes over 400 ms in a busy group, and for a frame of over 2 kB, at most every 400 ms. The protocol is unchanged.

**Limits.** A link that fails in the middle of a long upload is given that upload's time first. If the log's time lags the time in Ready, a record is taken to have been queued for up to 30 s, and the move comes that much later.
