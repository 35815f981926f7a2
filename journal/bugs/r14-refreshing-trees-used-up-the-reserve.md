# Refreshing silent groups' trees used up the reserve, after which nothing expired

Bug: R14

Found by: the independent review of `48cb672` (stored history).

## How it showed

Three full disks of 32 MiB held 9 MB of silent groups' trees, and had a reserve of 8 MiB. When those trees went stale together, the relays wrote the last free byte themselves. No node served, and ten
days later nothing had expired.

## The cause

A tree that is about to expire is checkpointed again, and is on the disks twice until the old copy goes. The leader rewrote every stale tree before it proposed the sweep that frees anything, whatever room there was.

## The fix

The node tells the sequencer when the disks are nearly full, which is from when files are refused. The leader [then](../../crates/sequencer/src/sequencer/upkeep.rs) refreshes nothing ahead of time. It takes only the trees
that already hold history back, oldest first and about 512 KiB at a time, and sweeps after each batch. Each sweep frees the old copies, so the reserve need only take a batch and a segment for each shard.

It does not stop when the reserve is low, as the oldest tree would then hold back all expiry for good. It does wait for the next hourly sweep if the oldest tree cannot be read, since other trees would free nothing.

With room to spare, a round is limited to the same number of bytes, so that the disks do not pass from ample to full between two reports.

## What it cost

On nearly full disks, expiry falls behind by a sweep, and at least two seconds, for every 512 KiB of trees that go stale together in a shard. At first [lost trees were given up too slowly](n15-lost-trees-stopped-expiry-on-full-disks.md) there.

## Test

`expiry_frees_full_disks_however_many_silent_groups_there_are`.
