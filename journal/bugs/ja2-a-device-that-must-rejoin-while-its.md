# A device that had to rejoin lost messages while its owner was suspended or over quota

Bug: JA2

Found by: the independent test of the record against every promise at `414cbc76`.

**How it showed.** A restored phone was connected while another member wrote, and never got that message.

**Cause.** A rejoin is a commit, and both bars refused every commit.

**Fix.** [Nothing that ends access, or reads, waits for hours](../decisions/leaving-and-reading-are-never-put-off.md). Such a person may rejoin three times in a group, and then once an hour, unless a recent commit of hers has been reported as unreadable.

**Cost.** A suspended member can spoil one more commit. It gets no further rejoin while the leader remembers that, which is for 64 epochs.

**Test.** `a_device_rejoins_and_reads_although_its_owner_is_suspended_or_over_her_quota`. The three tests of a suspended device that cannot rejoin now use up those rejoins first, and assert what they did.
