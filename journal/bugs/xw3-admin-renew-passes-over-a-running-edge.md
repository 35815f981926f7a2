# `admin renew` passes over a running edge

Bug: XW3

Found by: the independent trial of a pilot at `598afa08`.

**How it showed.** `admin renew` passed over an edge that `status` listed, if its folder had been moved to its machine, or another operator had certified it.

**Cause.** It took edges from local folders alone.

**Fix.** It takes the linked ones too, as `status` does.

**Test.** [The first case](../../audit/bugs/pilot/xw3_renew_passes_over_a_running_edge.py).
