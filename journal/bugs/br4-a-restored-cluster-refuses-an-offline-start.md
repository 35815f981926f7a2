# A restored cluster refuses a direct conversation that was begun offline

Bug: BR4

Found by: the independent test of backups at `1804ba25`.

Open: Once a cluster has been restored, a direct conversation begun offline is refused, and must be written again online.

**How it shows.** The queued messages fail with "that conversation has ended; start it again". That works once the device is connected.

**Cause.** [A restore moves the first generation on](../runs/trying-to-break-backups.md), and a device learns the number only from a lookup, or when it has a frozen conversation. Sending it in Ready, and saving it, would mend this.

**Test.** `a_direct_conversation_can_be_begun_without_a_lookup_after_a_restore` is expected to fail.
