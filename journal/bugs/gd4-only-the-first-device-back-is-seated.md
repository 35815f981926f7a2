# Of two devices whose key packages had expired, only the first to return is seated

Bug: GD4

Found by: the independent test of the fixes at `211d478a`.

Open: If you are added while the key packages of all your devices have expired, only the first to return joins, and it lists the others for `devices share`.

**How it showed.** Cy's phone and laptop last ran `414cbc76` 370 days ago. `add` said that she had yet to enrol. The laptop returned and was seated, and the phone was not.

**Cause.** Y4's fix gives her the reservation of an unused invitation, which ends with her first seat.

**Fix.** `add` no longer says that she must enrol.

**Not reached.** The seated device could share the group unasked, as it does with one that was passed over.

**Test.** `two_devices_whose_packages_had_expired_are_both_seated`, expected to fail.
