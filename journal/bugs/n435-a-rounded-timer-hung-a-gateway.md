# A timer that was rounded down hung a gateway

Bug: N435

Found by: enrolling two million devices over QUIC on forty VMs.

About a quarter of all gateway threads stopped serving, and spun. Their relays stayed at a half or three quarters of their connections, and the run never began. No release had this.

QUIC's timers were kept in whole microseconds, rounded down. A deadline that was less than one ahead of the round's reading of the clock became an entry in the past. The gateway popped it, found that nothing was due yet, and set it again, without end.
We first blamed quinn's pacer, whose delays turned out to be far longer. Any timer can do it, and the profile showed that none was ever handled.

Entries are now rounded up, and are never before the present. The test is `no_entry_is_due_at_the_instant_when_it_was_set`.
