# Native devices use one QUIC stream, and busy ones acknowledge once a second

## The problem

[At the peak](../runs/the-peak-after-the-redesigns.md) a relay had 75,000 live deliveries a second, and its link had room for about 28,000 TCP writes. Each cost two packets, as a phone's kernel acknowledges within 200 ms whatever we want.
The aims were 1.2 packets a delivery, no more CPU than TCP, and no worse a p99 at 2% loss. **The first and last are met, and the second is missed.**

## Options

`workloads/last-hop.toml` is one peak relay's devices. These runs alternated on a shared 32-core machine, ahead of its other work, at `bbeea800`. That was before messages were packed.
CPU is the gateway threads' for each delivery. On loopback it includes waking the phone, and for TCP it leaves out those acknowledgements that the kernel handles on other threads.

| | WebSocket | **Stream** | Datagrams |
|---|---|---|---|
| Packets a delivery | 1.70, 1.55 | 1.09, 1.12, 1.01 | 1.09, 1.03, 1.19 |
| CPU, µs | 15.5, 16.4 | 18.4, 17.4, 19.4 | 19.2, 19.7, 22.2 |
| Median wait, ms | 78, 100 | 93, 93, 146 | 101, 128, 69 |
| The relay's memory, MB | 555, 559 | 776, 817, 759 | 896, 883, 910 |

Packets are the loopback's, which counts several that the kernel has yet to cut apart as one. The relay's own count for the stream was 0.03 to 0.05 higher. A tenth to a fifth of deliveries shared a write.

The next runs are a tenth of that load, side by side, under `scripts/lossy-link 40 2`: a real round trip of 40 ms, and 2% loss each way. No writes were shared. The script that sampled them gave nothing for one WebSocket run.

| | WebSocket | **Stream** | Datagrams |
|---|---|---|---|
| Wait p99, ms | 344, 349 | 283, 279, 270 | 710, 766, 851 |
| Longest wait, s | 1.1, 1.1 | 2.1, 2.1, 2.2 | 9.5, 4.3, 4.4 |
| Packets a delivery | 1.98, 1.94 | 1.29, 1.28, 1.28 | 1.59, 1.53, 1.57 |
| CPU, µs | 14, 15 | 30, 25, 35 | 33, 27, 39 |

One later pair, at `d03c4164`, had a p99 of 339 ms for the stream and 355 for WebSocket. On quiet connections, with 0.4 deliveries a second, it was 284 and 286 ms against 360.
There pings are most of the traffic, so both took about 3.6 packets a delivery, and the stream took 103 and 115 µs against 32.

**We kept the stream.** Datagrams saved neither packets nor CPU. Under loss, p99 is the lost records' own wait, which they cannot shorten: either way a loss shows at the next packet, and is mended a round trip later.

The trial of datagrams was crude, and its figures under loss are no limit. A device dropped any record that followed a gap in its group, and on any loss the relay sent its last 3 s of datagrams again on the stream.
It did not read them from the log, which would have saved that memory and some CPU, and cost another round trip for a lost tail. The stream's own bookkeeping is only about a twentieth of a gateway's profile.

## The design

- **The relay says which writes may be acknowledged late,** by a bit in each chunk. Those are live records, on a connection that averages over 3.3 writes a second, or on any while a [write limit](the-write-limit.md) is in force.
  The device then just does not ask its QUIC library for packets. We did not use the ACK frequency extension, as `quinn-proto` cannot change a connection's setting, and a bare program with a fixed second had a p99 of 2.3 s on quiet connections.
- **A tail loss probe** of our own follows every other write, as QUIC's probe timeout now includes that second. The congestion window has 6 KiB more, for what the device may leave unacknowledged.
- **Every dial gets a Retry.** The handshake limiter goes by address, which UDP could otherwise forge. A Challenge still takes two round trips, and not three.
- **Each gateway has a socket** on the one port, and the kernel divides devices among them. So there is no migration. That also lets a device see that its NAT has forgotten it.
- **Each device has a connected socket,** in the load generator too. It costs one descriptor there, as TCP did, reports a closed port, and saves a connection ID in every delivery.
- **A token of the write limit is one packet** of 1,200 bytes. Commits and history so cost seven times the tokens that they do over TCP.
- **A second process resets a dead relay's connections.** We killed one relay of five, whose 600 devices each had under one message a second. The longest wait was 1.11, 1.10 and 1.22 s, against 1.15, 1.23 and 1.26 over TCP.
  In one pair of runs on a saturated machine it was 11 s without that process, and 3.3 s with it.
- **WebSocket joins the race after 100 ms.** A command is a new process, so it could not remember that UDP is blocked. A connection that falls silent in its first 10 s turns QUIC off for ten minutes.

A file of 15 MB took as long either way on loopback, in one run: 1.7 s to send and 1.2 to 1.3 s to save.

## What failed

- **The library's connection IDs** have 24 random bits, and a Retry's is not checked. Two dials of 15,000 drew one that was in use, and waited for two minutes. Ours have 64.
- **The native link spun,** as tokio clears no readiness for two interests at once. All but one of the tests of real processes passed like that.
- **Rounding timers,** so that they share wake-ups, took a light load from 36 to 31 µs in one run each, which is within the noise. It also [hung a quarter of the gateways on forty machines](../bugs/n435-a-rounded-timer-hung-a-gateway.md).
  The loops over timers and packets now have bounds that do not depend on any deadline.
- **Prefetching** a connection's state gained nothing: 18.5 µs against 18.4, in one run. [A later trial](where-a-deliverys-cpu-goes.md) did gain.
- [A due acknowledgement was delayed](../bugs/n430-a-due-acknowledgement-was-delayed.md), and [early data starved a handshake](../bugs/n431-early-data-starved-a-handshake.md).

## What it costs

- **CPU:** about a sixth more at a peak relay's load, twice as much at a tenth of it, and over three times as much at a hundredth. There each acknowledgement wakes a gateway. On a VM the kernel had 36% of the gateways' time, `quinn-proto` 25% and cryptography 11%.
- **Memory:** 14 KB a connection, in the process and not in the kernel.
- **The far tail:** the last packet before a busy connection's pause is sent again only after 1.1 s.
- A device that is killed leaves its session until the relay's idle limit, as one that loses its signal always has.
- A dial that has been told that it is queued sends nothing, so it does not learn if its relay then dies. The device dials another after that dial's head start.
- NATs often forget UDP sooner than TCP. No real network or phone was tried.

We did not try TLS resumption or path MTU discovery, and did not measure `sendmmsg` by itself.
