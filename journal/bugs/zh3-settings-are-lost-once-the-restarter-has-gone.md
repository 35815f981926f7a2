# Settings are lost once the restarter has gone

Bug: ZH3

Found by: the independent test of the fixes to clocks and restarts.

**How it showed.** Cy is removed, the group is restarted, and its restarter leaves or changes phones. Cy is added again, and his messages no longer disappear.

**Cause.** A new id binds the old one to its founder, whom a device finds only in the tree.

**Fix.** The Entry gives the predecessors and the founder's account, which the device checks against the id. On that word alone it passes on only the user's own settings.

**Tests.** `a_members_settings_go_on_whatever_he_has_missed`, and `audit/bugs/restores/zh3_settings_are_lost_once_the_restarter_has_gone.py`.
