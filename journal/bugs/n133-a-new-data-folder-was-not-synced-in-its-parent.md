# A relay's new data folder was not synced in its parent

Bug: N133

Found by: an independent attack on the fix of N115.

**How it showed.** It is the sibling of [N115](n115-a-new-home-was-not-synced.md). A trace of a relay's first start showed a sync of its `data_dir`, but of none of the folders that it had made above that.
Nor did `hawser init` sync the parents of the folders that it made. POSIX then lets a power cut lose all of a new node's data, or the authority's keys. No such loss was seen on a real file system.

**Cause.** Making a folder changes its parent, which nothing synced.

**Fix.** A relay syncs every folder above its `data_dir` before it starts its threads. So does whatever writes a file of the federation's directory, for that file's folder. A folder that may not be read, or cannot be synced, is passed over.

**Cost.** A few syncs at each start, and for each such file.

**Tests.** `a_relay_syncs_each_folder_in_which_it_has_made_another` and `init_syncs_each_folder_in_which_it_has_made_another`. N115's test now shares their helpers, and asserts what it did before.

**Checked independently.** Both tests fail without the fix. Two readings found nothing.
