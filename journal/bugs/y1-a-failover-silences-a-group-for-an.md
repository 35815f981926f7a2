# A failover silences a group for an app that is opened during it

Bug: Y1

Found by: the independent test of push and the bindings at `414cbc76`.

**How it showed.** An app that is opened and closed while its shard's leader hangs or is cut off gets no more pushes from that group.

**Cause.** The word that a device has been and gone went to the dead leader. Other lost requests are repeated by their devices, but this one's has gone.

**Fix.** The device's node keeps each Sleep for 33 s, and for as long as the shard has no leader, and repeats it to each new one.

**Cost.** If the device has come back meanwhile, the repeat can bring one needless push.

**Test.** `a_sleep_is_repeated_to_each_new_leader_as_its_device_has_gone`.
