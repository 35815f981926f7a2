# A name that was queued inside a gap undid a later one

Bug: N194

Found by: an independent tester of the fix of N176.

**How it showed.** On real relays, a restored admin queued a new name while his device was waiting to rejoin. Another admin then set a name. When the first had rejoined, his replaced hers, and nobody was told. That breaks promise D73.

**Cause.** [N176's fix](n176-a-queued-name-undid-a-later-one.md) withdrew waiting names only when a gap began.

**Fix.** A device does so again when it rejoins without having been able to read.

**Cost.** A name that an earlier command left waiting through a rejoin is refused even if nobody set another, and its user must ask again.

**Test.** `a_name_that_was_queued_inside_a_gap_does_not_undo_a_later_one` fails without the fix.

**Attacked independently** on real relays. A name whose command is still running is spared, and can still replace a later one. That is now part of [N176](n176-a-queued-name-undid-a-later-one.md), and has no test of its own.
