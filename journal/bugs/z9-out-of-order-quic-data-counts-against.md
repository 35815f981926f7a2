# Out-of-order QUIC data counts against no limit

Bug: Z9

Found by: the independent test of the guards against bad input at `414cbc76`.

**How it showed.** The bytes that a QUIC connection has sent out of order count against no budget. Needs aioquic. Two people open 8 connections on each of 64 devices, and send 500 KB of an unfinished frame on each.

**Cause.** `quinn-proto` kept what came ahead of a gap, up to the connection's window, and does not say how much that is.

**Fix.** A relay reads the stream's pieces as they come, and orders them itself. They count with unfinished frames, so the same budget drops the largest holder. We first looked for an estimate from the sizes of packets, but small or padded packets defeat each one.

**Cost.** The window no longer bounds what one connection has ahead of a gap. The thread's budget does, as it does for a frame that comes in order.

**Test.** `bytes_that_come_ahead_of_a_gap_are_counted_until_it_is_filled`.
