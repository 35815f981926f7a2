# An interrupted first `hawser start` spoils its folder

Bug: XU10

Found by: the independent test as a member of the public at `598afa08`. What follows is of that commit.

Open: An interrupted first `hawser start` spoils its folder.

- **Steps.** Press Ctrl-C while the first `hawser start` makes its folder. From then on it says that the folder "has other files"
- **Promise.** R169
- **Cause.** The folder is filled in place (cli/src/start.rs:51, 87)
- **Rule.** Make it under another name, and rename it

**Fix.** None has been tried.

**Test.** `audit/bugs/durability/xu10_an_interrupted_first_start_spoils_its_folder.py`, expected to fail.
