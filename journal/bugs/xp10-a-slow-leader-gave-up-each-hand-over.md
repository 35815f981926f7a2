# A leader with a full link gave up each hand-over, and so kept its link full

Bug: XP10

Found by: the script of [XP3](xp3-reads-starve-the-log-on-the-slowest-voter.md), on a busy machine.

**How it showed.** In three runs of seven the mean wait for a quorum rose to 19 to 34 s. It began before any device read, and the thin relay's history stayed at the floor throughout.

**Cause** (from that relay's log and counters). After the loss it was given all 14 shards of its region. It found itself slow and began to hand them over. With a bare majority each step needs an answer from every peer, through its full link, and had one election timeout.
When that passed it opened the shard again, every sender repeated its messages, and it waited longer each time before the next try. It took in up to 2.4 MB/s for a log of 0.3, and still led ten shards after a minute.

**Fix.** A leader that is slow gives each step five election timeouts, for as long as its heir is live.

**Cost.** If such a hand-over cannot end, the shard is closed for 3 s at each try, and not 0.6 s.

**Leads.** A relay with only one live neighbour has no regional delay, and so never finds itself slow. Devices' repeats are still forwarded to a leader that is closed.

**Test.** `a_leader_whose_link_is_full_hands_over_without_opening_again`.
