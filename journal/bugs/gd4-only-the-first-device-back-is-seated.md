# Of two devices whose key packages had expired, only the first to return is seated

Bug: GD4

Found by: the independent test of the fixes at `211d478a`.

**How it showed.** Cy's phone and laptop last ran `414cbc76` 370 days ago. `add` said that she had yet to enrol. The laptop returned and was seated, and the phone was not.

**Cause.** Y4's fix gives her the reservation of an unused invitation, which ends with her first seat.

**Fix.** `add` no longer says that she must enrol. The roll's entry names its reserver until a device is removed from the place, so until then no absent device can be one that was removed.
For that long, the relay offers each of her devices that returns, and a member who may add people seats it. That also seats an old laptop whose owner was added by name with a phone.

**Cost.** A new leader visits every place that was reserved or has changed, and not only the vacant ones. A device that she links later without sharing that group is seated too, if it restocks after 300 days.
If one of her devices has been removed from the group meanwhile, the rest need `devices share`.

**Tests.** `two_devices_whose_packages_had_expired_are_both_seated` was the expected failure. `so_is_a_third_under_a_new_leader_but_no_relay_brings_back_one_that_was_removed` is new.
