# A reboot while another relay is regaining its vote delays a cold start

Bug: I3

Found by: the independent test of stalls at `414cbc76`.

Open: A reboot while another relay is regaining its vote delays a cold start.

**How it showed.** If a relay reboots while another's vote is half given back, no relay serves for 12 election timeouts, with all up.

**Not reached.** No fix has been tried.

**Test.** [`i3_a_half_returned_vote_delays_a_cold_start.py`](../../audit/bugs/stalls/i3_a_half_returned_vote_delays_a_cold_start.py), expected to fail.
