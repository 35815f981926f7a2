# A crowd that reads home copies delays the log

Bug: XP33

Found by: the script of [XP1](xp1-a-crowd-of-readers-collapses-a-sound-cluster.md), run again with home copies.

Open: On thin links, a crowd that is catching up has delayed every send by about 5 s.

**How it showed.** In one run the crowd cleared in 41 s, where it had taken 60. But the mean wait for a quorum was 4.8 s in the worst ten seconds, where it had been 1.2.

**Cause.** Not traced. History that a relay reads from [its own disk](../decisions/history-crosses-once.md) passes no pace, so it may take the log's share of the link.

**Fix.** None has been tried.

**Test.** XP1's script prints that wait, and does not judge it. With home copies, the scripts of XP1 to XP3 no longer send much history between relays, so they test less than they did. Their crews' groups should be ordered in another region.
