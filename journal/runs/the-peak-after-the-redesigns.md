# The peak, after the redesigns

**The question for 100 machines.** Nine VMs showed [what one relay's link carries](../decisions/the-write-limit.md), and the simulator showed what forwarding saves. Neither shows whether forty real relays can
take the whole log and their devices together, or which stage then decides the p99.
