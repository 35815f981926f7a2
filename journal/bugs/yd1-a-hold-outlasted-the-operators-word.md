# An invitation was still held just after the operator had ended the hold

Bug: YD1

Found by: the simulator, whose seeds 7 and 37 with `HAWSER_HARSH=behind` took another course once the version was raised.

**How it showed.** After a cold start, every node reported that nothing was held. A phone that dialled just afterwards was refused, and told to wait for `hawser admin resume`.

**Cause.** A leader's sequencer heard of the hold's end only at the node's next tick, up to 250 ms later.

**Fix.** It hears at each wake-up.

**Test.** `every_promise_holds_when_phones_save_commits_that_then_expire` failed without this, at those seeds.
