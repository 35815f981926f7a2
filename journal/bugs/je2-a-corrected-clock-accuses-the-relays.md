# A device whose fast clock was corrected accuses honest relays

Bug: JE2

Found by: the independent check of the record at `8c198bde`.

**How it showed.** A device left with its clock 20 days fast, and returned after 33 with it right. It raised an alarm about messages that had really expired.

**Cause.** It notes by its own clock when it last had everything, so that a relay cannot excuse a gap by lying about the time.

**Fix.** No alarm rests on that note any more. One is raised only if the relay's own time puts the last record that the device read within half the retention period.
The [question to the nodes](ja5-a-device-whose-clock-stood-still-accuses.md) went too.

**Cost.** A relay that lies about the time, or drops the first messages after a silence of 15 days, causes a gap and no alarm. The gap is always shown.

**Tried.** Ignoring a note that lay over half the retention period in the future cured only clocks that had been very fast. Noting the earlier of its own time and the relay's passed the client's tests,
but let a captured relay silence a true alarm just as well.

**Tests.** `a_device_whose_clock_was_a_year_fast_accuses_no_honest_relay` and `a_device_whose_clock_was_fast_by_less_than_its_absence_accuses_no_honest_relay`.

The alarm has since been [put back](ka16-a-lying-relay-can-make-a-device-miss-messages.md), in a form that passes both.
