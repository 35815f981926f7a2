# A stranger's group made `status` and `policy` fail

Bug: H11

Found by: the independent review of `48cb672` (devices).

**How it showed.** A stranger added a device with a spoilt Welcome, asked for its removal, and never committed that. From then on `hawser status`
and `hawser policy` exited with "no relay answered in time", whichever group they were for.

**The cause.** Those commands wait until the device has caught up. That included the end of any rejoin, and a device that is to be removed may not rejoin.

**The fix.** Once such a group is read to its head, `Client::catch_up` no longer waits for a rejoin if the device is departing, or if the group is a request
that its user has not accepted. It still waits for any other, so that a device which only runs short commands gets its keys back.

**The cost.** A short command may end before the device has rejoined a stranger's group. It tries again in each one, and is waited for once the user accepts.

**The test.** `a_strangers_group_does_not_keep_the_command_line_from_catching_up`, on real relays.
