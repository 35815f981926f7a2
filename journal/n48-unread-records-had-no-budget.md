# Unread records had no budget

Bug: N48

**How it showed.** A hundred people each followed a group and read nothing, and a gateway kept a record of 4 MiB alive for each. Four hundred did the same with 1 MiB of small records each.
One person has up to 512 connections to a gateway thread, and a record can have 12 MiB.

**Cause.** Records were left out of the [budget for sessions](h1-strangers-hoarded-pongs.md), because a group's readers share them. Readers of different groups, or of different pages of history, do not.
Trees were bounded for each person, but not for everybody together.

**Fix.** Eight times a second, a gateway [adds them up](../crates/relay/src/gateway/pins.rs). A tree, a Welcome or a record of over 16 KiB counts once, however many wait for it, and beyond 256 MiB whoever holds most loses
connections. Smaller records count for each reader. Beyond 128 MiB of those, every queue is held to 48 KiB, and readers fall back on history.

**Cost.** Each tick visits every session. Either budget can be passed by what arrives in one tick. When very many readers are slow at once, more of them are served from history.

**Tests.** `many_people_together_pin_no_more_records_than_a_gateways_budget` and `a_crowd_that_shares_one_large_record_keeps_its_connections`.
