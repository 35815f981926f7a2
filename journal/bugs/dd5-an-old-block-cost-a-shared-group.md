# An earlier release's block made a new phone leave a group that she had accepted

Bug: DD5

Found by: the independent test of the fixes at `e6414bd8`.

**How it showed.** Sam's group was only on her laptop, and her phone had blocked him under `414cbc76`. The phone upgraded, and she then used her recovery code. The new phone left that group.

**Cause.** Since FC3's fix an upgraded device signs its old blocks. That implies a record of the groups that she keeps, and it had only its own.

**Fix.** Such a block makes nobody leave once its signer has ended.

**Cost.** That person's groups then show as requests, until she blocks him again. We did not try a device that is linked while the signer is still valid.

**Test.** [`dd5_a_signed_old_block_costs_a_shared_group.py`](../../audit/bugs/carrying/dd5_a_signed_old_block_costs_a_shared_group.py).
