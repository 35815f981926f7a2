# After a rollback, relays hand out spent key packages

Bug: B16

Found by: the independent test of upgrades at `414cbc76`.

Open: After a rollback, relays hand out spent key packages, and new groups can lose messages.

**How it showed.** After a rollback the relays hand out spent key packages, so members cannot open a new group's Welcome.

**Not reached.** No fix has been tried.

**Test.** [`b16_spent_packages_after_a_rollback.py`](../../audit/bugs/upgrade/b16_spent_packages_after_a_rollback.py), expected to fail.
