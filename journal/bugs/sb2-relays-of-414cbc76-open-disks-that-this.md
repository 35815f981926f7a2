# Relays of `414cbc76` open disks that this release has upgraded

Bug: SB2

Found by: the independent test of upgrades and restores at `9c3e7339`.

Open: Relays of `414cbc76` open disks that this release has upgraded.

**How it showed.** Relays of 414cbc76 open, and write to, disks on which this release has run.

**Not reached.** No fix has been tried.

**Test.** [`sb2_an_upgraded_disk_is_not_refused.py`](../../audit/bugs/releases/sb2_an_upgraded_disk_is_not_refused.py), expected to fail.
