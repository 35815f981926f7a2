# Rebuilding a disk over a shared wide-area link gets nowhere

Bug: C4

Found by: the independent test of the core at `414cbc76`.

Open: Rebuilding a disk over a shared wide-area link gets nowhere, and holds up removals.

**How it showed.** On a shared wide-area link, rebuilding a disk fills the link with repeats and gets nowhere. Every setting is the default. A case takes up to seven minutes, and 6 GB of disk.

**Not reached.** No fix has been tried.

**Test.** [`c4_rebuild_collapses.py`](../../audit/bugs/core/c4_rebuild_collapses.py), expected to fail.
