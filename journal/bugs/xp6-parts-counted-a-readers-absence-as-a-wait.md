# Parts counted a reader's absence as a wait

Bug: XP6

Found by: the trace of `peak-loss.toml` at `598afa08`.

**How it showed.** An outage of 8 s was reported as a wait of 37 s in four parts, and of 9 s in one.

**Cause.** A recipient's time offline was left out only from when its own part first saw the message, which may be that recipient's return.

**Fix.** A part that did not see the acknowledgement counts only the time for which the plan had the recipient online. Time for which both ends were offline is left out once. A whole run is judged as before.

**Not mended.** A phone's wait for its turn under `--shift` still counts, as the record does not have it. That errs high. And as an independent reading pointed out, an absence is now left out even while the cluster had yet to log the message. A whole run counts that. Pairs with both ends online still show such an outage in full.

**Test.** `a_part_does_not_count_its_only_recipients_absence_as_a_wait`, and `audit/bugs/checker/xp6_parts_count_a_readers_absence_as_a_wait.py`.
