# A relay whose sync had failed kept its votes

Bug: N65

Found by: a trial on real relays; by whom is not recorded.

**How it showed.** A real relay's `fdatasync` was made to fail. It exited, and the next process kept its votes on a log that might be only in the page cache.

**Cause.** The log's engine panics when a sync fails. The log's thread would have caught that and destroyed the [witness](r21-a-restart-stops-a-bare-majority.md), but the relay's panic hook
ends the process first. The same went for Raft's panic on finding that a [resumed machine](n44-a-relay-resumed-with-its-memory.md) has forgotten entries.

**Fix.** The hook deletes the witness.

**Cost.** After any panic the node restarts under new ids, so a cluster with no node to spare stops, as after a reboot.

**Test.** `a_relay_whose_sync_has_failed_leaves_its_successor_no_vote` fails without the fix.

Checked independently, by reading: a sync that fails while the log is opened, written or purged ends the witness too, with or without the hook. A kill in the moment between the failure and the deletion would leave it.

By reading, that breaks no promise, as the node then counts as one damaged disk and forgets nothing under its old ids. The next process keeps its votes only if it can read the write that failed, and renews the witness to name that write.
If the page cache then loses it, a read fails its checksum and stops the node, and the log no longer matches the witness, so new ids are drawn. A reboot draws new ids anyway.
