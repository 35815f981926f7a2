# Full relays shut out devices that had something to send

Bug: N436

Found by: `peak-loss.toml` on forty VMs.

Open: When 19 of 40 relays were lost at Harborline's peak, the rest were full, and 189 of 22 million messages were still unsent five minutes later; a region's power cut delayed some sends by 20 s, where the goal is 5.

**How it showed.** In [that run](../runs/following-the-bottleneck.md#the-peaks-faults), all 21 survivors stayed at the 18,543 connections that 20,000 descriptors allow, throughout the drain.
They dismissed 12,000 to 16,000 dials a second, and greeted about 2,400. The log was all but idle.

**The likely cause.** That is room for 389,000 devices. The workload keeps 360,000 online, and the load generator's shifts added 24,000 or more, which took each place as it came free.
A device with a message waiting has no better chance than any other, and backs off after each refusal. We did not trace any one sender, and did not trace the 20 s.

**What to try.** A smaller `--shift` would show whether that is all. A full relay could also close an idle connection to take a device with work waiting.

**Test.** There is none yet, as it took 97 machines.
