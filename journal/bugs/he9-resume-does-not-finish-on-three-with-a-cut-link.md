# On three relays with a cut link, `resume` does not finish

Bug: HE9

Found by: the independent test of the fixes to relays at `ea4ca490`.

Open: After a power cut to three relays, one cut link can keep `admin resume` from finishing, and `status` says that writes have stopped even if they go on; nothing is lost.

**How it showed.** Since the fix of [ED4](ed4-one-cut-link-stops-a-cold-start.md) every shard gets a leader, but `resume` timed out. Healing the link ended it.

**Not reached.** The cause was not traced. Probably each end of the link leads a shard that the other cannot follow, so neither is ready.

**Test.** [`he9_three_relays_do_not_resume_with_a_link_cut.py`](../../audit/bugs/restores/he9_three_relays_do_not_resume_with_a_link_cut.py), expected to fail.
