# A device whose clock stood still accused an honest relay

Bug: JA5

Found by: the independent test of the record against every promise at `414cbc76`.

Open: A device whose clock stood still raises an alarm about an honest relay, though it names the clock too.

After 33 days with its clock on day 0, it raised the alarm "the relay says that recent messages have expired".

**Cause.** A slow clock, and a relay that lies about both the time and an expiry, send a device the very same notices. The alarm named only the relay.

**Fix.** It names both causes. It is still raised, as without it a relay could drop messages unnoticed by claiming a later time.

**Proof.** In one run the device's clock stands still for 33 days, in which one message is sent and expires. In another its clock is right, a minute has passed, and the relays drop that message and give the later time.
No member and not the authority signs anything else in either, so the device is sent the same bytes at the same readings of its clock. It raises the alarm in both or in neither, and the second must raise it.
Asking a majority of relays would help only where most are honest, which this alarm does not assume.

**Test.** `the_alarm_for_an_early_gap_names_the_devices_clock_too`.

[An independent review](../runs/changed-checks-and-new-proofs-were-reviewed.md) found this a trade-off, and no proof. A majority of the nodes could attest the time.
