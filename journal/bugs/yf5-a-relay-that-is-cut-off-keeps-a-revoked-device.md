# A relay that is cut off keeps a revoked device's connection

Bug: YF5

Found by: the review of what the guides admit, at `598afa08`.

Open: A relay that loses its peers in two steps keeps a revoked device's connection for about 15 s.

**How it showed.** On three real relays, a frozen phone's connection lasted for 16.8 s after `admin revoke`, and for 2.6 s with no cut. Both include the wait for the phone to close it.

**What that gives a thief.** Only records that the relay had applied before it lost touch. It is given no history, file or list meanwhile, and leaders judge whatever it passes on.

**Cause.** [Every stall](../decisions/a-stalled-node-keeps-its-devices.md) was given 15 s, even one in which the relay had just lost a whole majority, and had told its devices to leave.

**Fix, in part.** Such a relay closes their connections a second later. The phone's then lasted for 3.2 s, against 3.0 with no cut. In two runs of the peak with failures, only relays that were really cut off had judged themselves so.

**Cost.** If every relay is cut off from the rest for over 2 s, as when three regions all lose each other, every device must shake hands again. That used to take 15 s.

**What is left.** A relay that lost some peers earlier, and now loses the one more that it needed, does not judge itself cut off. The phone's connection lasted for 15.0 s.

**Proof** that this case is a choice between two harms. A loses B, and seconds later C. In one run B is dead and C is paused for a time T. In the other, B and C have each other, and confirm a revocation, as they must (P2).
A sees the same in both. So if it drops the revoked device within T, then a pause of T in one node of a bare majority makes every other node drop all its devices, which have nowhere to go.
That does not prove that T must be 15 s. No value is proved best.

**Tried.**
- T was 1.2 s at first. With 19 of 40 relays lost, the rest dropped their devices 184 times in a minute, and the dials took what capacity was left.
- [A T of 2.5 s](../tried/shed-devices-after-any-short-silence.patch) passed the cluster's tests and the simulator's scenes, so it did not fail. It was not kept, since none of those has a bare majority with 390,000 devices, and it could not be run at that size.

**Test.** `audit/bugs/membership/yf5_a_relay_that_is_cut_off_keeps_a_revoked_device.py`, expected to fail. The part that is fixed has [a script of its own](tl2-a-relay-that-knew-it-was-cut-off-kept-its-devices.md).
