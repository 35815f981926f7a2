# Linking skipped an unconfirmed group

Bug: G18

Found by: the independent test of membership at `414cbc76`.

**How it showed.** `devices share` exited with 0 after passing over an unconfirmed group, which the new device never got.

**Cause.** It added the device only to the groups in which it could send at that moment.

**Fix.** Sharing is a standing order, which queues the addition there too. The command exits with 4 and names the group.

**Test.** `sharing_covers_an_unconfirmed_group_once_it_is_confirmed`.
