# What a full link looks like from inside

**The question for separate machines.** At the peak, relays held themselves to 13,000 writes a second on VMs whose links carry 71,000 for a bare program. Our model of those links on one machine was fitted to
that very run, so it cannot say how much a real one carries, or what delay its heartbeats show as it fills. Nine relays that each have a peak relay's devices and bytes can.
