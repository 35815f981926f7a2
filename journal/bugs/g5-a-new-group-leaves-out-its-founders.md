# A new group left out its founder's other devices

Bug: G5

Found by: the independent test of membership at `414cbc76`.

**How it showed.** Ana made a group on her phone, and lost the phone. Her tablet had never had the group, and nobody could add it.

**Cause.** A linked device shares a serial that the group has already seen, so it is never due.

**Fix.** `Device::create_shared_group` queues their addition, and the command line, the web app and the bindings call it. Doing that in `create_group` itself gave its callers outcomes of intents that they had not made. It leaves out a device that its user has not yet been told of, as the list could be a forked one. `hawser devices` says how many groups each device lacks.

**Test.** `a_new_group_has_its_founders_other_devices_but_none_that_she_has_not_been_told_of` and `a_held_revocation_and_a_device_that_lacks_a_group_are_reported`.
