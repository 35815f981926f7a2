# `admin restore` fails again and again on a slow uplink

Bug: XA2

Found by: the independent test from outside at `598afa08`. What follows is of that commit.

Open: `admin restore` fails again and again on a slow uplink.

- **Harm:** hang. Devices wait until a restore ends. **It takes:** the loss of every disk, and an operator on a slow line. The guide has her work from her own machine.
- **Steps.** Back up 16,000 people (5.5 MB). Empty the disks, and restore over an uplink of 1 Mbit/s, with a round trip of 40 ms.
- **Expected:** it takes about a minute. A plain copy of the file takes 46 s. **Got:** exit 5 after about 80 s, having sent 10 MB. It blames the relays, once with "a shard has no leader", and advises a longer `--timeout`, which sets none of these limits.
- **Runs.** 6 of 6 tries failed, in two runs. A fast line then took 2.3 s. At 2 Mbit/s, 1 of 3 tries failed, and each sent 14 to 18 MB.
- **Promises:** R133, R136.
- **Source.** A write to a socket returns once the kernel has the bytes, so the wait for the answer includes the upload.
- **Cause (read).** `crates/cli/src/admin/backup.rs:25` sends 16 pages of 350 kB at once. The operator waits 5 s (`crates/relay/src/admin/operator.rs:22`), and the relay 8 s for a whole request (`runtime/admin/http.rs:66`). A late page is sent again whole, beside the other 15.
- **Rule.** Time a transfer by its silence, and not by its length. Halve the pages in flight after a timeout.

**Fix.** None has been tried.

**Test.** `audit/bugs/outside/xa2_a_restore_fails_on_a_slow_uplink.py`, expected to fail.
