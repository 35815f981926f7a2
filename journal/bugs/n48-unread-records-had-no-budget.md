# Unread records had no budget

Bug: N48

Found by: not recorded.

**How it showed.** A hundred people each followed a group and read nothing, and a gateway kept a record of 4 MiB alive for each. Four hundred did the same with 1 MiB of small records each.
One person has up to 512 connections to a gateway thread, and a record can have 12 MiB.

**Cause.** Records were left out of the [budget for sessions](h1-strangers-hoarded-pongs.md), because a group's readers share them. Readers of different groups, or of different pages of history, do not.
Trees were bounded for each person, but not for everybody together.

**Fix.** Eight times a second, a gateway [adds them up](../../crates/relay/src/gateway/pins.rs). A tree, a Welcome or a record of over 16 KiB counts once, however many wait for it, and beyond 256 MiB whoever holds most loses
connections. Smaller records count for each reader. Beyond 128 MiB of those, every queue is held to 48 KiB, and readers fall back on history.

At first a person's connections went in the order of their slots, the last first. So a thief who pinned records could have the owner's new connection ended for one record of 20 KiB, as in
[N17](n17-a-thief-had-the-owners-connection-ended.md). Those of the device that holds most records now go first.

**Cost.** Each tick visits every session. Either budget can be passed by what arrives in one tick. When very many readers are slow at once, more of them are served from history.
One person's devices are enough for that.

**Tests.** `many_people_together_pin_no_more_records_than_a_gateways_budget`, `a_crowd_that_shares_one_large_record_keeps_its_connections` and
`a_thiefs_unread_records_do_not_end_the_connection_that_would_revoke_them`. The first was checked independently to fail without the budget for small records.

Checked independently, by attack: records of history could still keep far more alive than was counted, which was [N111](n111-an-unread-record-kept-its-page.md), and is fixed. No fault was found in the order in which connections are ended.
