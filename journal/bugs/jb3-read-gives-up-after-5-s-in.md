# `read` gives up after 5 s in a moving backlog that spans many seats

Bug: JB3

Found by: the independent test of the record against every promise at `9c3e7339`.

Open: `read` gives up after 5 s in a moving backlog that spans many seats.

**How it showed.** `read` stops after 5 s in a backlog that is moving, if that backlog spans many seats.

**Cause.** By the code, the command's measure of progress sees only backlogs, which entering and ending a seat does not move.

**Not reached.** No fix has been tried.

**Test.** [`jb3_read_gives_up_between_seats.py`](../../audit/bugs/seats/jb3_read_gives_up_between_seats.py), expected to fail.
