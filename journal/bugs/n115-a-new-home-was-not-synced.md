# A new home folder was not synced in its parent

Bug: N115

Found by: a trace of `hawser enrol`; by whom is not recorded.

**How it showed.** A trace of `hawser enrol` showed syncs of the home folder and of the key file's, but of none above them, although it had just made some.
POSIX then lets a power cut lose the whole device, or the key that opens it, after its invitation is used up. No such loss was seen on a real file system.

**Cause.** Making a folder changes its parent, which nothing synced.

**Fix.** Enrolling syncs every folder above those two, except one that it may not read or that cannot be synced.

**Cost.** A few syncs, once.

**Test.** `enrolling_syncs_each_folder_in_which_it_has_made_another`.

**Attacked independently.** By reading, the fix holds. A relay and `hawser init` had the same fault, which is [N133](n133-a-new-data-folder-was-not-synced-in-its-parent.md).
