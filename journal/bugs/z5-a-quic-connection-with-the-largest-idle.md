# A QUIC connection with the largest idle timeout keeps a thread busy

Bug: Z5

Found by: the independent test of the guards against bad input at `414cbc76`.

**How it showed.** A QUIC client that declares the largest `max_idle_timeout` keeps a gateway thread at 100% of a core. Needs aioquic.

**Cause.** The peer's timeout became the connection's deadline. Its microseconds did not fit in 64 bits, so it wrapped into the past and was always due.

**Fix.** No timer is set more than an hour ahead. One that falls due early is set again, as any may be.

**Test.** `the_most_distant_deadline_that_a_peer_can_set_is_not_due_at_once`.
