# An old reaction outlasted a share

Bug: XD16

Found by: the independent test of the clients at `598afa08`.

**How it showed.** Once anybody had reacted to a restored message, `devices share` no longer updated its earlier reactions.

**Cause.** They were compared with anybody's last, as the command line's store followed a message's reactions only in the order of their positions.

**Fix.** They are compared for each person, and the store follows them in any order.

**Tests.** `each_persons_last_reaction_counts_whoever_has_reacted_since` on both stores, and `audit/bugs/run.py BIN XD16`.
