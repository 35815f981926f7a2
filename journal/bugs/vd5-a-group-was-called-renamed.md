# A group that was never renamed was refused as renamed

Bug: VD5

Found by: the independent test of the clients at `5af2dfa2`.

**How it showed.** Release 0.1.0 had named a group, and its namer had gone. A newcomer's commands by that name exited with 2.

**Cause.** DC3's fix took any name that the device cannot vouch for to be a former one.

**Fix.** Only a missed renaming counts.

**Test.** [`vd5_a_group_is_called_renamed.py`](../../audit/bugs/releases/vd5_a_group_is_called_renamed.py).
