# A node with 2.5 million fragments restarts in time, so it still checks every one

**Problem.** A restarted node neither votes nor serves until it has listed every bucket, and compared each file's name and length
with the catalogue. A full node has 2.5 million files, and that had been timed only for one shard's 68,000, with a
warm cache. The target is a minute, with a cold page cache.

**Method.** `scripts/time-restart` has a real relay with 42 shards make 2,507,792 fragments of 1 KiB, one for each message, on a sparse
4 TB ext4 image. It kills the relay, remounts the image with direct I/O, and times from starting the process to `/readyz`. These runs
were at `8722348`, on a virtual machine of 8 cores that ran nothing else (load under 4, the relay's own).

| Disk | Cold | Reads | Warm |
|---|---|---|---|
| As it came | 29.9, 26.2, 23.8 s | 74,000 to 82,000; 1.6 to 1.7 GB | 12.8, 10.4, 13.0 s |
| Held to 3,000 operations and 125 MiB a second | 37.9 s | 76,000; 1.6 GB | 14.4 s |

Of the 38 s, 7.6 went to opening the log, which held 650 MB of very small entries.

**Choice: no change.** Each file costs a `stat`, but ext4 packs sixteen inodes in a block and reads ahead in the table, so there is one
read for about thirty files. We guessed that syncing each of 10,000 directories and its parent would mean 20,000 flushes, and cost as much
as the reads. There were 5,462 in the first run, and under 500 in the others.

Two faster designs were left unbuilt, as each gives up something:

| Option | Saves | Costs |
|---|---|---|
| List names only | The inode tables, 640 MB | A file that was cut short is found only by the sample or the scrub, after the node has voted |
| Keep a manifest of what the disk holds | Nearly all | It is believed without looking, though the disk may have been restored in part |

**What this leaves out.** The relay had six people, so restoring a large population's snapshots is extra. It was alone, so there was
nothing to catch up on. Its fragments were small: the sample that it reads back is 128 MB on a real node, a second more on the slower
disk. Its inodes were allocated in one pass, where a month of expiry would scatter them. The host may have cached the virtual disk,
which is why the second row caps it. On that slowest disk, with a full population, the minute may be close. Listing names only is the next step.
