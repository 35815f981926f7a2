# Relays that are all late even out slowly

Bug: N612

Found by: [restoring a test](../runs/the-suites-at-0-2-0.md) whose limit had gone from 20 s to 45.

Open: If all of a region's relays are late by hundreds of milliseconds and one is far fuller than the rest, devices can go on moving off it for up to 45 s, where 0.1.0 had stopped after 20; nothing is lost.

**Cause.** A relay's [intake](../decisions/relays-compare-delays.md) falls as its delay grows, so that handshakes take 4% of a full link. In the test the takers are 270 and 480 ms late, so they begin with about 150 devices a second between them, and over 2,000 move.

**Why it is not fixed.** Meeting 20 s needs about twice that share of links that are already full. Only the peak on many machines could show whether that does harm.

**Test.** `among_relays_that_are_all_late_none_moves_after_twenty_seconds` is expected to fail.
