# Relays that are all late even out slowly

Bug: N612

Found by: restoring a test whose limit had gone from 20 s to 45.

**Cause.** A relay's [intake](../decisions/relays-compare-delays.md) falls as its delay grows, so that handshakes take 4% of a full link. In the test the takers are 270 and 480 ms late, so they begin with about 150 devices a second between them, and over 2,000 move.

**Fix.** A giver [multiplies that by what a move gains](../decisions/one-slow-machine.md#shedding), up to four times. No run on many machines has shown what it costs full links.

**Test.** `among_relays_that_are_all_late_none_moves_after_twenty_seconds`.
