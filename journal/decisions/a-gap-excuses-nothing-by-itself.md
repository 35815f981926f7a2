# A gap excuses nothing by itself

A device that shows a gap may have missed messages for good reason: they had expired, or their keys depended on a commit that had. The checks used to excuse more than that.

| Check | What it excused | What it demands now |
|---|---|---|
| The simulator | Every message of an epoch that the reader had not entered. For a restored phone, a gap at any commit. | [An excuse from the log](../../testing/sim/src/check/excuses.rs) for each message and reader. A restored phone must have met a commit that may have changed its own leaf. |
| `hawser-load` | Every epoch from the last that the device had keys for until it rejoined, that one included. | Messages of that epoch that have not expired. Epochs may be skipped only if the next commit has expired. |
| `audit/check.py` | The same. | The same, by the instant from which the scene says that everything is kept. |

`audit/check.py` lets a restored device skip epochs only from a commit that its original made, or that added it. The command line does not say whose keys a commit changed, so it also allows one gap at another member's commit
for each original that may have proposed new keys. It excuses no message of an epoch that such a device entered. Five seeds of `backups` hold under that rule, and one more doctored history shows that it is enforced.

**Refusals as overtaken.** The simulator knew only of commits, so it raised a false alarm when an addition yielded to a departure that was never committed. It also accepted
a change that was logged after the refusal, the going of any one device of the same person, any later policy, and a removal that was asked for *before* the addition. It now replays the log's
[seats and departures](../../testing/sim/src/check/roll.rs), and accepts only an opposite change between the request and its end. The client's random histories accepted every such refusal of a
policy edit, and now look for the change that the edit would undo.

**Ended seats.** `Ledger::seat` let an old Removal end a later seat, knew no founder but the creator, and gave a seat to a device that had none at the record in question. It uses the same replay now.

**Tests.** `an_addition_yields_only_to_its_persons_departure_and_only_once_that_is_logged`,
`a_gap_excuses_only_what_has_expired_and_what_needs_an_expired_commit`, `a_seat_ends_only_by_its_own_removal_or_by_the_departure_of_all`, and one more doctored history of the audit's `expiry` scene.
