# Busy edges gave their devices to the relays, and took none back

Bug: XP20

Found by: [the worst morning on nine relays](../runs/the-worst-morning-on-many-machines.md), with 27 edges of two cores.

**How it showed.** Once history began, each relay went from 400 connections to 11,000. Its link filled, and a quorum took 300 ms in place of 90. Edges meanwhile had 4,000 devices and idle cores.

**Cause.** Edges near their limit are *slow* by turns, since that only means twice the delay of the quickest third.

- A slow edge gave devices to anything with half its delay. An idle relay always has that, and another edge seldom.
- It then took no devices for up to 32 s. Soon nearly all edges were waiting so, and each newcomer stayed on its relay.

**Fix.** An edge gives devices to a relay only if it is over 560 ms late, or more in proportion to that relay's own delay above 30 ms. An edge that was merely slow keeps a tenth of its intake.

The balance's model has 63,000 devices on nine uneven edges, delays that swing by a factor of two, and 90 newcomers a second for 180 s:

| | Most on the relays | Moves |
|---|---|---|
| Before | 19,107 | 124,016 |
| The first rule alone | 5,294 | 25,432 |
| **And a tenth of the intake** | **34** | 44,790 |
| And all of it | 0 | 143,903 |

**Cost.** Edges that are all up to half a second late now stay so, where relays used to relieve some. Add edges then.

**Tests.** `busy_edges_pass_devices_among_themselves_and_go_on_taking_the_relays`, and `a_very_slow_edge_gives_devices_only_to_relays_that_have_time_for_them`. The run on machines has not been repeated.
