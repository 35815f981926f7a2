# A node whose fragment reads hung never gave its devices their history

Bug: N173

Found by: an independent tester of the relays.

**How it showed.** On five real relays, reads of one node's fragments hung while its log went on. A device that came back through that node got 12 to 18 of its 120 messages, and then nothing for as long as it was watched. The node stayed ready. That breaks promise P9.

**Cause.** A node that cannot read its own fragment fetches others and decodes them. Decoding shared four threads with reads from the disk, and four hung reads took them all.

**Fix.** Decoding runs on the threads that check key packages, which never touch the disk.

**Cost.** Decoding can wait behind those checks, and they behind it. Such a node is still called ready, and each of its fetches first waits for its own disk to time out.

**Test.** `a_node_whose_archive_has_hung_serves_history_from_the_other_nodes` fails without the fix.

**Attacked independently** on real relays. Nothing was found.
