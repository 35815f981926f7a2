# A bulk lane that died silently was not dialled again

Bug: N81

Found by: a trial on real relays; by whom is not recorded.

**How it showed.** Two real nodes were linked through a stand-in for a firewall, which forgot the connection of their bulk lane and passed that of their log lane. Each went on calling the other live, and no
datagram on that lane arrived in 90 s. Snapshots, the archive's messages, files and large commits all go that way, so a node that needed any of them could not catch up.

**Cause.** Only the log lane has beacons, and the bulk lane was closed only along with it. TCP gives up after about a quarter of an hour, and only at an end that is sending. If that is not the end that dials, nothing tells the other.

**Fix.** Each end sends an empty frame on an idle bulk lane, and closes a lane on which no byte has come for four times the log lane's timeout, by default 9.6 s.

**Cost.** One small frame to each peer every 1.2 s. The peers' protocol has a new version.

**Test.** `a_bulk_lane_that_dies_silently_beside_a_sound_log_lane_is_dialled_again` fails without the fix.

**Independent check.** By reading, a busy bulk lane stays open while one TLS record arrives in each 9.6 s, and on a link that is slower than that the log lane closes first. Nothing was found.
