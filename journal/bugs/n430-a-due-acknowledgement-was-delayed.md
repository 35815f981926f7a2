# An acknowledgement that was due was delayed again

Bug: N430

Found by: the longest wait of `last-hop.toml`, which was 0.9 to 1.1 s over [QUIC](../decisions/quic.md) with no packet lost. Two very busy devices in 15,000 had all the long waits, and one heard nothing for exactly a second.

**Cause.** A device took a connection with no timer to owe no acknowledgement. But after a gap in packet numbers, `quinn-proto` sets no timer, as the acknowledgement is due at once. The library skips numbers on purpose.
So when a batch passed the limit on delayed bytes, its next packet began a new delay. That could repeat until the relay's congestion window was full.

**Fix.** Once any packet of a batch must be acknowledged, no later one begins a delay. The longest wait was then 0.47 and 0.51 s.

**Test.** `a_burst_that_is_too_large_to_delay_is_acknowledged_even_after_a_gap`.
