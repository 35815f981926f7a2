# After a restore, a recovered phone was told that its program is too old

Bug: SE5

Found by: the independent test of the operator's tools at `8c198bde`.

**How it showed.** A recovery code was used after a backup, which was then restored. The new phone was told to update, so its owner waited while her lost phone was valid again.

**Cause.** A device offers a recovery only until it is enrolled, and the relay took any Hello without one for an old program's.

**Fix.** A Hello also says how much of its list the device has. If it has any, the relay answers as it does to every other device that a restore has lost. To have the device offer its recovery again would let a relay make it revoke later devices.

**Test.** `a_phone_whose_recovery_a_restore_has_lost_is_told_so`.
