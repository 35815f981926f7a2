# `hawser-load` passed a run in which a relay crashed

Bug: I5

Found by: the independent test of stalls at `414cbc76`. A relay got SIGABRT in a run with no faults, and the report said that every promise held.

**Cause.** Unplanned exits were counted and printed, but the verdict ignored them.

**Fix.** One now breaks P2, so the run exits with an error and its logs are kept. The harness already prints the relay's last words.

**Test.** `a_relay_that_exits_by_itself_fails_the_run`.
