# Neither transport is ever left out of the race

**Problem.** A device that suspected QUIC left it out for ten minutes, and so was offline where TCP was dropped (U4). It suspected QUIC only when it heard nothing at all, and only once the
link had been replaced, by another over QUIC (U2). Several handshakes at once filled a thin uplink (V4).

**Rule.** Each dial races both, and all that varies is which has the head start.

- QUIC loses it for ten minutes if, in a connection's first 10 s, a send is neither acknowledged nor answered, or the network turns it back. Open links are judged as each new dial begins.
- It also loses it while another of the device's QUIC handshakes has been answered and has not ended.
- It loses it for ten minutes if a connection is both slow and lossy, and a WebSocket can be opened (O10). Policed UDP looks like a thin link, and WebSocket serves both.

**Not chosen.** One QUIC dial at a time, answered or not, is simpler. But a dead relay's dial would then put the next on WebSocket, so after a region's loss many devices would cost
their new relays a third more packets. Judging silence after the first 10 s would do the same to all the devices of a relay that has lost power.
