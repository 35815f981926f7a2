# On full disks, `admin halted` blames honest members

Bug: S13

Found by: the independent test of the operator's tools at `414cbc76`.

Open: On full disks, `admin halted` blames honest members.

**How it showed.** On full disks, `admin halted` blames honest members and says to revoke an innocent device.

**Not reached.** No fix has been tried.

**Test.** [`s13_halted_blames_members_for_full_disks.py`](../../audit/bugs/operator/s13_halted_blames_members_for_full_disks.py), expected to fail.
