# A relay that is cut off keeps a revoked device's connection

Bug: YF5

Found by: the review of what the guides admit, at `598afa08`.

Open: A relay that loses its peers in two steps keeps a revoked device's connection for about 15 s.

**How it shows.** On three real relays, a frozen phone's connection lasted for 16.8 s after `admin revoke`, and for 2.6 s with no cut. Both include the wait for the phone to close it.

**What that gives a thief.** Only records that the relay had applied before it lost touch. It is given no history, file or list meanwhile, and leaders judge whatever it passes on.

**Proof** that some such time must remain. Let a relay hear nothing from its peers for a time T. In one run they are only slow. In the other they have confirmed a revocation, as they must with a minority cut off (P2).
The relay sees the same in both. So it either keeps the revoked device for T, or drops every device after any silence of T. No T of zero is possible, as no link is without delay.

**Tried.** T was 1.2 s at first. With 19 of 40 relays lost, the rest then [dropped their devices 184 times in a minute](../decisions/a-stalled-node-keeps-its-devices.md), and the dials took what capacity was left.

**Test.** `audit/bugs/membership/yf5_a_relay_that_is_cut_off_keeps_a_revoked_device.py`, expected to fail.
