# An interrupted `init` lost its edges

Bug: VO3

Found by: the independent test of the fixes to the operator's tools.

**How it showed.** After Ctrl-C among the edges' folders, `init` could not be repeated.

**Cause.** The marker of an unfinished folder was removed before the edges were made.

**Fix.** It is removed after them.

**Test.** [The first case](../../audit/bugs/pilot/vo3_an_interrupted_init_loses_its_edges.py).
