# What the machines carry

**The question for 87 machines.** [At the peak](the-peak-after-the-redesigns.md), relays held themselves to between 4,000 and 59,000 writes a second, and the mean fell as the run went on.
Is that all that those VMs carry, or does the write limit give it away? And can datagrams reach 100 ms beside the log? Earlier bare programs had either four senders or no log,
and forty senders had done worse than four. One machine has no such link to measure.
