# A poisoner switched recovery off by reseating one device

Bug: X2

Found by: the independent review of `48cb672` (keys).

**How it showed.** In a group of 110, Mallory poisoned a commit, reported it herself and rejoined first. The relay invited her
to reseat the others, and she reseated one. The 100 who were online then rejoined one by one, which took 95 s. The ten who were
offline read none of the seven messages that were sent in the week after her removal.

**The cause.** A device dropped its evidence on seeing any reseat, even one that left it without keys. The relay forgets all
earlier reports at a reseat. So nobody reported again, and there was no second reseat.

**The fix.** A device that has evidence, still has no keys and is left out takes the reseat's epoch as its new evidence.
Its next request to rejoin reports that epoch. A quorum of such reports gets a second reseat, which another person leads, and
suspends the author of the first.

The relay still takes a reseat that leaves members out, as an honest one must leave out unfit packages. Refusing it would
gain nothing, since its author could as well spoil the Welcome for the same members. If she leaves out only members who
are offline, nobody reports it. Their messages are then [delayed](x3-a-poisoned-epoch-cannot-be-read.md).

**The cost.** A partial reseat is followed by a second one. The rule for evidence in the protocol changes, but no message does.

**The test.** `a_reseat_that_leaves_out_its_victims_is_ground_for_another`.
