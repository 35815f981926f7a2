# History waited for a conversation in which its giver had no seat

Bug: WC4

Found by: the independent test of the core after `598afa08`.

**How it showed.** A laptop that awaited its seat in a direct conversation linked a tablet. `devices share` ran out its time, and both said for ever that history was on its way.

**Cause.** The laptop queued the tablet's addition where it could not make it, and its order waited for that.

**Fix.** Neither is done there until the giver has its own seat.

**Test.** `audit/bugs/device/wc4_history_waits_for_a_conversation_that_its_giver_has_no_seat_in.py`.
