# The month's check took key history for a leak

Bug: PD2

Found by: `SEED=428429299 audit/promises/load.sh BINARIES steady-month`, at `5af2dfa2`.

**How it showed.** "The number of files still grows by 402 a day, after 1195 a day in the first 30."

**Cause.** Relays now [keep key history for two years](../decisions/key-history-outlasts-messages.md), and the check still expected every file to go after 30 days.
It is not [N631](n631-memory-grew-after-day-30.md), which is about memory, and is older than key history.

**Fix.** The harness counts key history's bytes and files apart. They may go on growing, but not a quarter faster than in the first 30 days.
All else must level off by the same rule as before, and key history no longer adds to its allowance.

With that seed, key history then took about 400 more files and 3.5 MB a day on five relays, before and after day 30, and nothing else was still growing.

**Not checked.** No run on real relays is long enough to see key history expire.

**Test.** `key_history_may_go_on_growing_but_no_faster`.
