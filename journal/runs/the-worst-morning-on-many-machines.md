# The worst morning and the peak on many machines

## The questions

One machine cannot hold the phones of even one relay's morning beside its share of the peak, and its loopback never fills.

1. **Nine relays and 27 edges, each with a full-size load of devices.** Where does the time go in the peak's traffic, and then in the worst morning, now that reads are paced? Which link fills first?
2. **Forty relays and 120 edges.** After the changes that this leads to, does `worst-morning.toml` meet its aims, and does every promise hold?
3. **Forty relays.** What are the peak's excess p99 and its wait for a quorum over WebSocket, after the same changes?
