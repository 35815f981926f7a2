# Growing from 3 nodes to 5, the dry run is silent, and the failed `add` stays ordered

Bug: XW6

Found by: the independent trial of a pilot at `598afa08`.

**How it showed.** Growing from 3 nodes to 5, `--dry-run` told of no wait. `add` then failed, but stayed ordered for good, with no alert, and the next power cut waited for an operator.

**Cause.** The wait was known only once the order was on record.

**Fix.** A relay rehearses the order on a copy of its list, by the code that later makes it wait. The dry run shows the result, and an endless wait is refused with nothing ordered. Relays of 0.2.0 cannot rehearse, and there the error says that the order stands.
`hawser_change_waiting` no longer counts an endless wait, so `HawserNodeChangeStuck` fires for one. `relay.toml` no longer says that `planned_nodes` saves the day's wait.

**Test.** [The first case](../../audit/bugs/pilot/xw6_a_failed_add_leaves_a_change_that_never_ends.py). It now also replaces a node and adds one, and cuts the power, with neither `--skip-wait` nor `planned_nodes`, which no scene on real relays did.
