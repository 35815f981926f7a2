# `admin status` said to finish an upgrade while an old edge forbade it

Bug: WO4

Found by: the independent test of the operator's tools, after the fixes that followed `598afa08`.

**How it showed.** With every relay upgraded and one edge not, `status` said to run `finish-upgrade`, which refused.

**Cause.** Only `finish-upgrade` looked at the edges.

**Fix.** `status` names them too.

**Test.** [The first case](../../audit/bugs/pilot/wo4_status_says_to_finish_while_old_edges_forbid_it.py).
