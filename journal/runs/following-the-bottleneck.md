# Following the bottleneck at the peak

**The question for 104 machines.** [The last peak](the-peak-after-the-redesigns.md) had a p99 of 5.5 s before any relay had stalled. Its samples suggest that fast relays overflowed their own interfaces every six seconds.
Does a ceiling on the write limit end that, and what decides the p99 then? Forwarders move only among a dozen neighbours, and nine relays have a fifth of the log, so fewer machines cannot say.

**The question for 24 machines.** Does QUIC work on a link that drops bursts, and what does a delivery cost there in packets? Loopback drops nothing.

**The question for 120 machines.** With the window mended, QUIC, placement by delay, fetching from neighbours and smaller records, what is the peak's p99, and what decides it?

**The question for 100 machines.** What do `peak-loss.toml`'s faults cost? One machine cannot carry the peak's log forty times, or feed thirteen returning nodes beside it.

**The question for 104 machines.** What is the peak's p99 now over WebSocket, as browsers connect?

**The question for 49 machines.** Does counting needless retransmissions keep the way in from filling? Nine relays have forty small machines for phones, as the queue seems to need many of those.

**The question for 96 machines.** Does a region that restarts more quickly have its votes before nineteen relays are lost?
