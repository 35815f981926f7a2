# A queue to devices had their records held for longer than it delayed them

Bug: TL1

Found by: [the third run of the peak with failures](../runs/the-peak-with-failures-again.md#the-third-run). No release had it.

**How it showed.** After 19 relays of 40 were lost, the survivors' write limits were at their floor or under it in half of the samples. One fell from 39,000 to 4,200, of which live records got 1,400 for 17,000 devices.
Records were held for up to 7 s, where the queue to devices was at most 1.7 s. In the run before, limits had stayed over 10,000, and holds under 3 s.

**Cause,** in part, as that run also had slower machines. [N590's signal](n590-a-regions-loss-at-the-peak-stalls-sends.md) cut the limit as a queue of heartbeats does, however long records already waited.
It also made the queue count as standing, so one late heartbeat let needless retransmissions count as loss, which goes under the floor. With every relay full, no device had a better place to go.

**Fix.** That signal is ignored by the limit while records wait for over 200 ms. It still counts in the delay that a relay reports. This has not run at full size.

**Test.** `a_queue_to_devices_does_not_have_their_records_held_for_seconds`.
