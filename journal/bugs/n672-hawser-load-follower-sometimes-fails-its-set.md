# `hawser-load follower` sometimes fails its set-up

Bug: N672

Found by: the checks of the unreleased work at `4b984d6`.

Open: `hawser-load follower` sometimes fails its set-up.

**Not reached.** No fix has been tried.

**Test.** None yet.
