# Growing from 3 nodes to 5, the dry run is silent, and the failed `add` stays ordered

Bug: XW6

Found by: the independent trial of a pilot at `598afa08`. What follows is of that commit.

Open: Growing from 3 nodes to 5, the dry run is silent, and the failed `add` stays ordered.

- **Harm:** wrong answer, and a later outage. **Takes:** plain use, and then a power cut.
- **Steps:** `add east-2 west-2 --dry-run` forecasts "0 seconds", with no word of a wait. The real `add` exits with 1 and asks for `--skip-wait`. It does not say that the order stands.
- **Got:** the nodes are joining for good, and `status` exits with 0. `HawserNodeChangeStuck` had not fired after 48 hours. Only `HawserNodeNotReady` fires, which the guide calls expected while joining. After a power cut of seconds, messages now wait for an operator. Without that `add` they went in 3 s.
- The guide does say that a cluster which is outgrowing its cap waits after a cut. But this operator was told that her command had failed.
- With `planned_nodes = 9`, relay.toml says "growth to this many needs no wait". Going from 3 to 9 waits 24 hours, and so did 3, 5, 9 on one day. The dry run does not tell of that either.
- **Runs:** 3 of 3, and 2 of 2 for `planned_nodes`.
- **Promise:** `--dry-run` shows "what one of those would take". D30.
- **Cause:** `crates/cli/src/admin/nodes.rs:95` returns before any wait is known, and line 130 fails after the order is recorded. `alerts.yml:142` excuses `hawser_change_waiting` even when the wait has no end. `crates/relay/src/federation/relay.toml:67`.
- **Rule:** work out the wait before ordering. Show it in the forecast, and refuse an endless one without recording it.

**Fix.** None has been tried.

**Test.** `audit/bugs/pilot/xw6_a_failed_add_leaves_a_change_that_never_ends.py`, expected to fail.
