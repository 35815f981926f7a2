# The simulator took a restored phone's report of its gap for a loss

Bug: N77

Found by: a run of the simulator with harsher faults; by whom is not recorded.

**How it showed.** With `HAWSER_HARSH=churn,people,strict,days,backups`, 121 of 1,500 seeds failed P9, as a phone reported an honest member's message as undecryptable.

**Cause.** A restored phone cannot use a commit or Welcome whose secret only its original had. It used to skip the messages of that gap in silence. It now holds them, as it does after poison, and
reports each that it gives up. The checker allowed such a report only in a run with hostile members.

**Fix.** It also allows one from a restored phone, for a record inside its gap. Each message that the phone lacks still needs an excuse in the log at the end, as it did when there was no report.

**Cost.** None. Those seeds and 1,500 more pass.

**Test.** `every_promise_holds_when_phones_are_put_back_from_backups`, of whose 60 seeds 11 failed before.

Checked independently, by reading: such a report excuses nothing at the end of the run, where a restored phone may lack a message only if a commit before it needed its original's key.
