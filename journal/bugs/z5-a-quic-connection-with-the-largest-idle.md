# A QUIC connection with the largest idle timeout keeps a thread busy

Bug: Z5

Found by: the independent test of the guards against bad input at `414cbc76`.

Open: A QUIC connection with the largest idle timeout keeps a thread busy.

**How it showed.** A QUIC client that declares the largest `max_idle_timeout` keeps a gateway thread at 100% of a core. Needs aioquic.

**Not reached.** No fix has been tried.

**Test.** [`z5_idle_timeout_spins_a_gateway.py`](../../audit/bugs/guards/z5_idle_timeout_spins_a_gateway.py), expected to fail.
