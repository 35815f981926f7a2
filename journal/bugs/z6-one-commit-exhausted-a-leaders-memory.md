# One commit took 2.8 GB before it was refused

Bug: Z6

Found by: the independent test of the guards at `414cbc76`.

**How it showed.** A commit of 12 MiB, with 520,000 unsigned Reservations whose ids came in close pairs, grew its leader to 2,828 MiB. Two at once aborted it.

**Cause.** The engine built the next roll before the rules had looked at the room or at any signature, and each pair cost about 110 nodes.

**Fix.** `judge_commit`, which relays and members share, first counts the Reservations without decoding them, and then verifies each. Only then is the commit validated and the roll built. Both checks were already made afterwards, so no accepted commit is now refused. The trie's size [no longer depends on its keys](z1-a-roll-that-could-not-be-loaded.md).

**Test.** `reservations_are_counted_and_verified_before_the_rest_of_their_commit_is_read`.
