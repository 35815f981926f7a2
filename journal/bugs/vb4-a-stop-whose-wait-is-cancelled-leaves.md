# A `stop` whose wait is cancelled leaves the client running

Bug: VB4

Found by: the independent test of the clients at `9c3e7339`.

**How it showed.** Revoking the program's own device succeeds. VB4: a `stop` whose wait is cancelled still stops.

**Cause.** `close` told the device to stop only after its wait for old backlogs, which V14's fix had added.

**Fix.** Dropping that wait stops it too.

**Test.** `a_close_whose_wait_is_cancelled_stops_the_client`.
