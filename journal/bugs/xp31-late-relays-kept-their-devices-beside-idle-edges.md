# Late relays kept their devices beside idle edges

Bug: XP31

Found by: the worst morning on forty relays and 100 edges, which had [XP20](xp20-busy-edges-gave-their-devices-to-the-relays.md)'s fix.

**How it showed.** A region lost power, and the other relays filled with 18,600 devices each. They were still full 190 s after traffic had ended, and 6 s late, and referred under 40 devices a second. The median edge had 1,300 devices, and a wait of 1 ms in its gateways.

**Cause.** An edge's delay includes the queue on its link, which was 200 to 600 ms because its relay was overloaded. So the relays' own lateness counted against the edges.

- An edge's intake falls with its delay, and one that has been over 560 ms late takes nobody for up to 32 s.
- A relay referred nobody to an edge that was slow beside other edges, however much later it was itself.
- An edge that one late relay had made slow gave its devices to the relays that were still quick.

**Fix.** One weight serves both ways: a relay's delay counts about nine times, as it is everybody's.

- A relay that is at all late refers devices to edges whatever their intake, up to 400 a second for each. It passes over only an edge that is both slow and twice as late as its own weighted lateness.
- A slow edge gives devices to relays only if no other edge is fit, and it is twice as late as the weighted delay of every relay in its region.

In the balance's model, 36,000 devices arrive at three relays in 20 s, and the links to eight edges have queues that grow with their relays' delays:

| | Most on the relays | 20 s after the last arrival | 70 s after |
|---|---|---|---|
| Before | 28,653 | 20,490 | 17,112 |
| Going by the relay's delay, unweighted | 16,192 | 1,809 | 0 |
| **Weighted** | 4,280 | 0 | 0 |

**What is left.** This has run only in that model, and not on machines. It does not touch the run's other troubles:

- The node's thread was 90 to 100% busy before the fault, and leaders fed as many edges as other relays did.
- An edge that has had no relay for a second still tells its devices to look elsewhere, and they go to relays.
- A stalled relay gives no advice, and so refers nobody to edges.

**Test.** `late_relays_give_their_devices_to_the_edges_that_they_have_made_late`.
