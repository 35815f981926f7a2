# Out-of-order QUIC data counts against no limit

Bug: Z9

Found by: the independent test of the guards against bad input at `414cbc76`.

Open: Out-of-order QUIC data counts against no limit.

**How it showed.** The bytes that a QUIC connection has sent out of order count against no budget. Needs aioquic. Two people open 8 connections on each of 64 devices, and send 500 KB of an unfinished frame on each.

**Not reached.** No fix has been tried.

**Test.** [`z9_out_of_order_bytes_are_uncounted.py`](../../audit/bugs/guards/z9_out_of_order_bytes_are_uncounted.py), expected to fail.
