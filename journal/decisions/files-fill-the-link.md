# A file's parts overlap, and QUIC ignores a radio's losses

## The problem

At a round trip of 200 ms with 1% loss, saving 3 MiB took 34 s over QUIC and 6 s over WebSocket. CUBIC takes each loss for congestion, and the test machine's TCP uses BBR.
Without loss, the native client asked for one part at a time, so the link fell idle after each mebibyte while the relay read the next.

## What changed

- **A loss counts only if the round trip shows a queue, or more than one byte in 32 is being lost.** The first test is TCP Veno's. The second is like BBRv2's, and covers queues too short to show. Both ends do this. The relay's own flow control still counts every loss.
- **The native client asks for three parts at once,** and up to 64 slices may be on their way, in place of 32. The pacing that keeps messages from waiting behind them is the same.

The library's BBR was not tried. It is marked experimental, and keeps far more state for each connection.

## Figures

A whole `hawser save` or `attach` of 3 MiB, with three relays. The link has 20 Mbit/s, a round trip of 200 ms and a queue of 200 ms. Connecting alone takes about 1 s, and the bytes 1.3 s.
The machine was heavily loaded, and the old build's runs came before the new one's.

| | Save, before | After | Attach, before | After |
|---|---|---|---|---|
| QUIC | 4.5, 4.6, 4.6 s | 3.9, 3.9, 4.0 s | 4.8 s | 4.6 s |
| WebSocket | 4.6, 4.6, 4.7 s | 3.8, 4.0, 4.1 s | 4.7 s | 4.7 s |
| QUIC, 1% loss | 23, 34, 35 s | 5.4, 5.9, 6.4 s | 42 s | 6.5 s |
| WebSocket, 1% loss | 6.0, 6.0, 6.5 s | 5.2, 5.3, 5.8 s | 6.3 s | 6.0 s |

The first change cannot act without loss or on WebSocket, so those rows are the second's gain alone: 0.7 s. The rest of the third row is the first's.
The relays were not distant from each other, which may be why the 10 s of an earlier report did not show. What is left without loss is mostly slow start, at six or seven round trips.
