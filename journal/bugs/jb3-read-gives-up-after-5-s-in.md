# `read` gave up after 5 s in a moving backlog that spanned many seats

Bug: JB3

Found by: the independent test of the record against every promise at `9c3e7339`.

It warned, exited with 0, and might end with "removed".

**Cause.** A command saw progress only in the counts of a long backlog, which a short seat never has.

**Fix.** `State::headway` changes whenever a group that is behind moves, by whatever means, and a command stays while it does.

**Test.** `read_stays_for_a_backlog_that_spans_many_seats`.
