# A device whose clock stood still accused an honest relay

Bug: JA5

Found by: the independent test of the record against every promise at `414cbc76`.

After 33 days with its clock on day 0, it raised the alarm "the relay says that recent messages have expired".

**Cause.** A slow clock, and a relay that lies about both the time and an expiry, send a device the very same notices. The alarm named only the relay.

**Fix.** We first had the alarm name both causes, and argued that no device could tell them apart. [A review](../runs/changed-checks-and-new-proofs-were-reviewed.md) pointed out that a majority of the nodes can.
When only the relay's time explains a gap, the device now asks them to attest that half the retention has passed since it was last up to date. It raises the alarm unless they have within 30 s. The question is saved, so a restart loses no alarm.

**Cost.** That alarm comes up to 30 s later. A device whose clock is always over half the retention slow raises none about a group that has been silent for as long.

**Tests.** `a_device_whose_clock_stood_still_accuses_no_honest_relay`.

That alarm was later [deleted](je2-a-corrected-clock-accuses-the-relays.md), and then [put back](ka16-a-lying-relay-can-make-a-device-miss-messages.md).
