# Floods of all three ports together took every descriptor

Bug: N108

Found by: not recorded.

**How it showed.** A relay in a cluster of 27 could have 1,500 descriptors. With silent connections on the devices', the peers' and the administrative port at once, it had all of them open, and failed with "Too many open files".
Its log and its archive could have opened no file in those moments.

**Cause.** Devices leave 384 descriptors to the relay. But strangers may hold 256 on the peers' port and 80 on the administrative one, and 16 more on the devices' port may be closing. That left about 60 for two links
to each peer and one for each file of the log. It takes a limit that is below the number of connections, which the systemd unit's is not.

**Fix.** Devices leave 768.

**Cost.** A relay whose descriptors limit its connections takes up to 384 fewer devices.

**Test.** `strangers_on_all_three_ports_leave_a_relay_descriptors_for_its_peers_and_its_log` fails without the fix.

Checked independently: without the fix the test saw 977 of 1,024 descriptors open, and with it the test passes. Nothing else was found.
