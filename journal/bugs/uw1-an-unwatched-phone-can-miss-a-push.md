# An unwatched phone can miss a push

Bug: UW1

Found by: [the independent check of the promises](../runs/checking-collectors-and-the-changed-checks.md).

Open: A phone that nobody is watching can miss a push if a relay fails as it goes offline; nothing is lost.

**How it shows.** At `a286b264`, 6 of 150 seeds failed with `HAWSER_HARSH=unwatched,strict` and `--people --direct`, among them 740110. One was traced. We infer that the phone's last report died with its leader.

**Test.** None yet.
