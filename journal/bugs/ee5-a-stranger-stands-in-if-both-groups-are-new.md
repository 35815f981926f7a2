# A stranger's group stands in for one that no device of hers has seen

Bug: EE5

Found by: the independent test of the last fixes at `95ca3a0f`.

Open: If two groups of one name add you while your phone is lost, and only a stranger's has yet seated your new phone, a command that gives that name picks the stranger's.

**Cause.** The fix of [DE1](de1-a-strangers-group-still-stood-in.md) knows only of groups that an earlier device has shown.

**Not reached.** The relays would have to tell a device of the places in which it has no seat yet.

**Test.** [`ee5_de1_remains_if_both_groups_are_new.py`](../../audit/bugs/carrying/ee5_de1_remains_if_both_groups_are_new.py), expected to fail.
