# A reboot while another relay was regaining its vote delayed a cold start

Bug: I3

Found by: the independent test of stalls at `414cbc76`.

**How it showed.** A relay rebooted while another's vote was half given back. With all up, none served for 11 s, against 2.6 s otherwise.

**Cause.** The running ids were a quorum of the last membership in the log, so the shard looked able to elect. But that membership could come into force only by a commit, which needed a quorum of the joint one before it.

**Fix.** A shard starts cold at once if every node has reported, none knows of a later commit, and the running ids are no quorum of the committed membership.

**Test.** `a_reboot_while_another_vote_is_being_given_back_delays_no_cold_start`.
