# One slow disk kept a cold start from ending

Bug: R8

Found by: the independent review of `48cb672` (consensus).

**How it showed.** After a power cut, one relay of five whose syncs took 2 s kept the whole cluster down, through 88 ballots in 120 s.

**Cause.** The summoner looked at pledges only for the 2.4 to 3 s that a ballot is given. The slow node's pledge came later, and only
set off another ballot, which needed another sync.

**Fix.** The summoner counts the pledges of its ballot before it considers a new one. A ballot is still void once its term has passed,
and nothing in the argument for safety depends on time.

**Cost.** None. A cold start still waits for the slowest disk's sync.

**Tests.** `one_slow_disk_does_not_keep_a_cold_start_from_ending`, and `audit/reproductions/consensus.py` with `slow-disk 2000`.
