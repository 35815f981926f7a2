# Following the bottleneck at the peak

**The question for 104 machines.** [The last peak](the-peak-after-the-redesigns.md) had a p99 of 5.5 s before any relay had stalled. Its samples suggest that fast relays overflowed their own interfaces every six seconds.
Does a ceiling on the write limit end that, and what decides the p99 then? Forwarders move only among a dozen neighbours, and nine relays have a fifth of the log, so fewer machines cannot say.

**The question for 24 machines.** Does QUIC work on a link that drops bursts, and what does a delivery cost there in packets? Loopback drops nothing.
