# A device whose fast clock was corrected accuses honest relays

Bug: JE2

Found by: the independent check of the record at `8c198bde`.

Open: A device that is away for over 30 days can raise a false alarm about expired messages, if its clock was weeks fast as it left and is right on its return; nothing is lost.

**Cause.** It notes by its own clock when it last had everything, so that a relay cannot excuse a gap by lying about the time.

**Fix,** in part. A note that lies over half the retention period in the future no longer counts. The alarm now says that the clock may have been fast.

**Tried.** Noting the earlier of its own time and the relay's passed the client's tests, and was not kept. By our reading, a captured relay could then silence a true alarm, by giving an early time on one connection and the right time on the next.
Telling those apart needs a fresh attestation of the time as the note is made, which was not built.

**Tests.** `a_device_whose_clock_was_a_year_fast_accuses_no_honest_relay`. `a_device_whose_clock_was_fast_by_less_than_its_absence_accuses_no_honest_relay` is expected to fail.
