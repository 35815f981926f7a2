# The peak with collectors, and with edges

## The questions for many machines

One machine cannot hold the peak's 600,000 connections, and its loopback never fills.

1. **Nine relays, each with a peak relay's devices.** Do collectors keep their one round trip when a real link is nearly full, and does a slow machine now shed its devices?
2. **Forty relays.** Does the whole peak drain with nothing owed, and what is its p99 over each transport? Only forty have the peak's log and its frames between relays.
3. **Forty relays with edges.** Does taking the phones' packets off the relays bring p99 to 300 ms, or to 100?
