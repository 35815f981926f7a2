# Forty relays fall behind at the peak

Bug: N231

Found by: a run of `a4df72f` on 40 relay VMs and 80 load VMs.

Open: At Harborline's full peak on 40 test VMs, 1% of deliveries are over 0.44 s late by QUIC, and over 1.8 s by WebSocket, where the goal is 0.1 s. [These runs](../runs/where-the-time-goes.md) say why. With edges, [the thread that applies the log fills first](../runs/the-worst-morning-on-many-machines.md).

**How it showed.** Release 0.1.0 was [45.6 s late](../runs/performance-up-to-0-1-0.md#the-full-peak), for the reasons below. [Later runs](../runs/following-the-bottleneck.md) show what binds now. An earlier run, of `e5c4575` with other settings, fell 30 s behind and never recovered.

**Likely causes.** These were read from counters, and none was traced.

- Each of 15 leaders sends every entry to 39 peers. They sent 117 to 229 MB/s, and their node threads were 82 to 93% busy.
- The write limits cut useful work. Tripling the load cut socket writes by two fifths.
- Devices piled up. By the end 20 relays were at their limit of 19,200 connections, while two had under 1,000.
- All of such a VM's packets pass through one thread, which was about 80% busy at a third of the peak.

**Test.** There is none, as it takes 120 machines. Only another run can close this.
