# An invitation was still held just after the operator had ended the hold

Bug: XS9

Found by: the simulator at `598afa08`, in one of 230 seeds with `--crowd`. Its seeds 7 and 37 with `HAWSER_HARSH=behind` showed it too once the version was raised.

**How it showed.** After a cold start, every node reported that nothing was held. A phone that dialled just afterwards was refused, and told to wait for `hawser admin resume`.

**Cause.** A leader's sequencer heard of the hold's end only at the node's next tick, up to 250 ms later.

**Fix.** It hears at each wake-up.

**Test.** `every_promise_holds_when_phones_save_commits_that_then_expire` failed without this, at those seeds.
