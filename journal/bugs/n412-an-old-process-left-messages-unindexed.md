# A running 0.1.0 left messages out of the index

Bug: N412

Found by: [the check of catching up](../runs/catching-up-was-checked.md).

**Cause.** The store is migrated when it is opened, before the device is handed over. A `read --follow` of release 0.1.0 that was still running went on saving messages until then, and they never entered [the index](../decisions/messages-have-a-sealed-index.md).
Of 400 messages that arrived during an upgrade, `read` showed all and `search` found 389. A deletion of one of the others would have erased nothing.

**Fix.** The migration notes where it stopped, and the first save indexes whatever has come since. That save also raises the device's format, so the old process cannot append again.
Taking the device before migrating would have made opening a store depend on the handover.

**Since 0.3.0** that check at every save is gone. Relays refuse 0.1.0, so such a process receives nothing, and the guide says to end it first. What an earlier release left unindexed is indexed by the migration.

**Test.** `what_release_0_1_0_appended_after_an_earlier_migration_is_indexed_by_this_one`.
