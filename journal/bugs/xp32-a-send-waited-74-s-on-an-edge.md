# A send waited 74 s on an edge, after a region had returned

Bug: XP32

Found by: [the worst morning on many machines](../runs/the-worst-morning-on-many-machines.md).

Open: On a morning with the loss of a region, a send has waited for 74 s on an edge.

**How it showed.** In one run on nine relays, a device came online at 176 s, as the first region returned, and was referred to an edge. It sent at 184 s, and had not caught up when it moved to another edge at 258 s. Its message was then saved at once.

**Cause.** Not traced. Its edge had idle cores and served other backlogs throughout. The device's own machine may have been late, as its part's phones were 6.9 s late to act at p99.

Reading the path of a read through an edge showed nothing that loses one for longer than its reminder of 10 s.

**Fix.** None is known. If the device was waiting for a page on an edge with few reads, [it is now referred after 3 s](xe6-an-edge-whose-link-is-full-keeps-its-devices.md).

**Test.** `audit/bugs/peak/xp32_a_send_waits_on_an_edge.py` plays that morning on one machine, where the wait has yet to be seen: in one run the slowest reply took 11.7 s.
