# After a rollback, a stopped group looks healthy to every command but `read`

Bug: B12

Found by: the independent test of upgrades at `414cbc76`.

Open: After a rollback, a stopped group looks healthy to every command but `read`.

**How it showed.** After a rollback, a stopped group looks healthy to all but `read`, and a removed device is never warned.

**Not reached.** No fix has been tried.

**Test.** [`b12_stopped_group_looks_healthy.py`](../../audit/bugs/upgrade/b12_stopped_group_looks_healthy.py), expected to fail.
