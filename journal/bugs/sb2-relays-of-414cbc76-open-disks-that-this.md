# Relays of `414cbc76` open disks that this release has upgraded

Bug: SB2

Found by: the independent test of upgrades and restores at `9c3e7339`.

**How it showed.** Relays of 414cbc76 open, and write to, disks on which this release has run.

**Cause.** No stored format's number had been raised, although relays had begun to store rolls that `414cbc76` cannot decode.

**Fix.** The sequencer's format is now 11, which each relay records as it starts.

**Test.** `only_a_sound_record_of_a_later_or_unknown_format_is_refused`, and [`sb2_an_upgraded_disk_is_not_refused.py`](../../audit/bugs/releases/sb2_an_upgraded_disk_is_not_refused.py) with the release's own program.
