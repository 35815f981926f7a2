# `admin restore` fails again and again on a slow uplink

Bug: XA2

Found by: the independent test from outside at `598afa08`.

**How it showed.** A backup of 16,000 people (5.5 MB) failed 6 times of 6 over an uplink of 1 Mbit/s, after about 80 s and 10 MB, and blamed the relays.

**Cause.** Sixteen pages went at once, and starved each other. The operator waited 5 s from when the kernel had the bytes, and the relay 8 s for a whole request.

**Fix.** Both ends time an operator's request by its silence. A write returns only once nearly all has left. Orders have [a congestion window](../../crates/cli/src/admin/transfer.rs), which starts at one, and a repeat waits twice as long, for a proxy that buffers. Backups go the same way.

**Measured.** On that line, with a debug build, the first try took 74.6 s and sent 7.9 MB, where a plain copy took 46.4 s. The rest is mostly Base64, which 0.2.0's relays need.

**Test.** [The first case](../../audit/bugs/outside/xa2_a_restore_fails_on_a_slow_uplink.py).
