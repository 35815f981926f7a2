# Settings are lost once the restarter has gone

Bug: ZH3

Found by: the independent test of the fixes to clocks and restarts.

Open: Somebody who is added again after a restart loses his `disappear` and `--once` keys there if the restarter's device has gone.

**How it showed.** Cy is removed, the group is restarted, and its restarter leaves or changes phones. Cy is added again, and his messages no longer disappear.

**Cause.** A new id binds the old one to its founder, whom a device finds only in the tree.

**Fix.** None has been tried.

**Test.** `audit/bugs/restores/zh3_settings_are_lost_once_the_restarter_has_gone.py` is expected to fail.
