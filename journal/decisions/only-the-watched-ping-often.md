# Only a device that is watched pings often

**Problem.** A device that only listens finds that its node has lost power at its next ping, up to 20 s later. In `failover.toml` the
slowest delivery took 33 s.

**The survivors know within a second, but have no way to say so.** We looked for one, and built none of these:

| Idea | Why not |
|---|---|
| A second, idle connection to another node, which says "yours is dead" | It doubles the connections and the handshakes, and descriptors already bind a relay first. It needs pings of its own. |
| A survivor takes over the dead node's address, and resets its connections | It needs control of the network, and the device must still send something to be reset. |
| TCP keepalives, which the relay's kernel answers with no write | They wake the radio just as a ping does. A browser cannot ask for them, and a frozen relay's kernel still answers. |
| The relay beats, and the device only listens | It saves the relay a read, and not the write. |
| A push service | It is a third party, who would learn who is online. |

Without a second path, noticing within T seconds means a packet every T seconds. So the question is who should pay.

**Measured.** `failover.toml`, one run each at `6d1c4d9`, with every phone's `idle_ping_ms` changed. Other work shared the machine, so
the CPU figures are rough: the relays' own count of socket writes did not differ.

| Idle ping | Delivery wait p99 | Slowest | Slowest in groups of up to 100 | Relay CPU-s | Phones' CPU-s |
|---|---|---|---|---|---|
| 20 s | 1.95 s | 33.6 s | 10.5 s | 347 | 480 |
| 4 s | 1.95 s | 8.9 s | 7.2 s | 373 | 527 |

We expected the p99 to move. It does not, because a device that gets many messages is seldom quiet. Only the tail is at stake, for at
most 7% of a lightly loaded relay's CPU, and five times the wake-ups of a phone's radio.

**Choice.** `Config::watchful` pings every 4 s. The command line and the web app use it, as someone is looking at them or they run on mains
power. The library's default stays at 20 s, for a phone in a pocket, and `hawser-load` measures that.

**A user who is waiting can say so.** In `failover.toml` with seed 491802180, a joiner's first send waited 5.1 s. We infer that it sat idle on a dead node
until its ping, as a message for a group that a device has not heard of cannot be queued, and so did not hurry it. `Device::expect_news` does. The web app
calls it when its page is shown. `hawser-load` did when it held such a message, and that seed then stalled for 2.2 s. That hid the wait, so it [no longer does](../runs/the-eased-checks-were-looked-at-again.md). Each command of the command line dials afresh.
