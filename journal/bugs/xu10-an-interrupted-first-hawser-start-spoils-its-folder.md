# An interrupted first `hawser start` spoils its folder

Bug: XU10

Found by: the independent test as a member of the public at `598afa08`.

**How it showed.** After Ctrl-C while the first `hawser start` made its folder, the same command said that it "has other files". `init` would have said that it holds a federation.

**Cause.** The folder is filled in place, and nothing told a half-made one from somebody's own.

**Fix.** A marker is there from before the first key until after the last file. Both commands make such a folder afresh, and no other opens it. Renaming a finished folder into place was rejected, as the target may be the working directory or a mount point.

**Test.** [The first case](../../audit/bugs/durability/xu10_an_interrupted_first_start_spoils_its_folder.py).
