# Devices connect elsewhere before a relay lets them go

**Problem.** A rolling restart should stall no send for more than a second. We expected the change of leaders to be
the risk, and had a stopping node drop its devices at once so that they would not wait on it. The leaders cost
nothing that we could see. The devices did: each had to dial with no connection in hand, often to a node that was
going too, and then kept away from every relay that had dropped it.

**Decision.** A node that is stopping, draining or leaving refuses new devices, sends those that it has a list of
relays without itself, and serves them for three more seconds. Each dials at a random moment within one, and keeps
its old connection until the new one is challenged. This is the code by which a device abroad already went home.

The longest wait from send to acknowledgement, with `scripts/operate workloads/operations.toml`: 5,000 devices, 1,000
sends a second, and every promise held in each run.

| | Steady | 3 nodes to 9 | Restarting all 9 | 9 nodes to 3 others |
|---|---|---|---|---|
| Dropped at once (before 09ef5d1) | 89 ms | 271 ms | **2,316 ms** | **1,672 ms** |
| Moved first | 90 ms | 121 ms | 133 ms | 152 ms |
| Moved first, again | 85 ms | 104 ms | 143 ms | 182 ms |

These are single runs on a shared machine. Devices are 40 ms from their region, but the relays are on one
loopback: across real regions a handover adds a few wide-area round trips, which is not measured here.

**The price** is that each restart takes about 1.8 s in place of 0.9. A node that has fallen behind still sheds its
devices at once, since it has nothing true to tell them.
