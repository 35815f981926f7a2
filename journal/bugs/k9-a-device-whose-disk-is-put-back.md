# A device whose disk is put back from an image can lose messages unless it first runs `status`

Bug: K9

Found by: the review of the project's own records at `414cbc76`.

Open: A device whose disk is put back from an image can lose messages unless it first runs `status`.

**How it showed.** After a device is put back from a backup, a command ends before it has rejoined its other groups. It needs root, for a loop device. HAWSER_OLD is the folder of release 0.1.0's programs.

**Not reached.** No fix has been tried.

**Test.** [`k9_rolled_back_disk.py`](../../audit/bugs/leads/k9_rolled_back_disk.py), expected to fail.
