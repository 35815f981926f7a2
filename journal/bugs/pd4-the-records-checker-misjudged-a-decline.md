# The record's checker misjudged what a device gives up by declining

Bug: PD4

Found by: the recorded check of the promises at `5af2dfa2`.

**How it showed.** `audit/bugs/record/checker.py` said that a device which had declined a group lacked 151 records.

**Cause.** It excused the records of the device's last epoch and after. But a message under older keys can be logged after a later commit. The same rule excused any hole in the last epoch.

**Fix.** It excuses only those records of the seat that follow both the last message that the device read and its last commit. Of five holes that were planted just before a decline, the old checker noticed none, and the new one all.

**Three other false alarms** went with it. None recurred in the runs below, so these rules have met no real case of one.

| It took | Now |
|---|---|
| A rotation during the last reading, for a disagreement | Members may differ by rotations that were made during that reading, if none is behind an epoch that had been reported before it asked |
| A `revoke-this` that is [held](ga2-a-queued-devices-revoke-this-that-would.md), for stuck work | That alone may stay queued, if it was asked for and the command says that it is held |
| A queued `create`'s addition after epoch 2, for an unasked one | A person's first addition is accounted for if that group's `create` named her. Before, any `create` would do |

**Not settled.** In one run with seed 9104, a device lacked one record. Its history was not kept, so it is not known to be this. Four repeats of that seed showed nothing.
Nor did ten runs with more declines, 67 in all, of which eight had a round trip of 80 ms: every member had every record, by both checkers.

**Test.** `audit/bugs/record/spoil.py` still has each of its nine faults noticed.
