# At the peak, a morning fills the thread that applies the log

Bug: XP34

Found by: [the worst morning on many machines](../runs/the-worst-morning-on-many-machines.md).

Open: At Harborline's peak, a morning's backlogs fill one thread of every relay. With a region lost too, the cluster has collapsed and not recovered.

**How it showed.** On forty relays with edges, the node's thread was 74% busy in the peak alone, and 87% once the morning began. After a region's power cut, 9 million of 30.5 million sends were never acknowledged.

**Cause.** Not traced. That thread applies every log, admits every request and plans every read. It was still 90% busy at a third of the peak's records, so refused and repeated requests are a suspect.
[XP30](xp30-a-saturated-leader-keeps-its-shards.md) and [XP31](xp31-late-relays-kept-their-devices-beside-idle-edges.md) are parts of the same collapse.

**Fix, in part.** Short names, which cost that thread a third more for each record, were taken out, and XP31 was fixed. Neither has run on forty relays, and nine have only a quarter of the log.

**Test.** There is none on one machine.
