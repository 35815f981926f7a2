# A long history was linked, backed up and restored

Linking 100,000 messages must take under a minute, a store of 2 million must be backed up and restored, and memory must not grow with the history.

One relay on loopback, the optimised command line of `3a89e705`, and 32 shared cores at a load of 40 to 260. The messages are in one group, with lengths from a Pareto distribution. Times and peak resident memory are from GNU `time`. In each run, the devices' exports were the same byte for byte.

| Step | Messages | Seconds | Peak MB |
|---|---|---|---|
| `devices share` | 100,000 | 4.1, 1.4 | 58, 57 |
| The new device's first `status` | 100,000 | 4.5, 1.2 | 57, 55 |
| `backup`, of 18 MB | 100,000 | 2.6, 0.6, 0.5 | 106 |
| `restore` | 100,000 | 3.4, 1.3, 1.8, 1.4 | 104 to 106 |
| `backup`, of 357 MB | 2,000,000 | 18.9 | 106 |
| `restore` | 2,000,000 | 47.0, 58.5 | 104, 106 |
| `export` | 100,000 | 0.6 to 2.3 | 94 to 96 |
| `export` | 2,000,000 | 101.4, 45.9 | **1,074** |

Stretching the passphrase takes 64 MiB of a backup's or a restore's memory. **An export holds all its text,** so its memory does grow, by about 500 bytes a message.

The two runs that linked sent their messages through the relay, at its 1,000 a second. A third stopped while sending them, after 90,107, with "too much is waiting to be sent to this group".
The others [began from a made-up backup](../tried/long-history.py), so that store held only earlier history. None had a reaction, an edit or a file, and no browser was measured.
