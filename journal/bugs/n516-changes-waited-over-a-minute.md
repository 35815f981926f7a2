# Changes waited for over a minute under piled-up faults

Bug: N516

Found by: [an independent check](../runs/checking-quic-fetching-and-the-roll.md).

Open: While faults of many kinds follow each other every few seconds, an addition or a removal has sometimes taken over a minute; nothing was lost, and the cause is not known.

With `SEED=169308020 audit/promises/load.sh BIN pile-up`, three runs had a join of up to 88 s and a removal of 68 s, against 7 and 42 s at `a34cc86`.
In one of them, device 170's messages to group 7 also waited from 25 s, just after a region's power cut, until 93 s.

Two plain runs of that workload and seed, at `142e2511` and `23d02773`, had 5.6 and 42 s. So it depends on timing, or on what `load.sh` adds. With seed 77, the longest join was 25 s, against 12 s at `a34cc86`.

**Test.** There is none yet.
