# Two commands that saved one folder at once failed

Bug: N146

Found by: an independent check of the fix of N142.

**How it showed.** On real relays, five `hawser admin` commands ran at once from one folder. The cluster carried out every order, but some of the commands ended with "cannot write federation.toml: No such file or directory".

**Cause.** A file is replaced by writing a draft and renaming it, and every command used the same name for the draft. One deleted or renamed another's. By reading, one could also put another's unfinished draft in the file's place.

**Fix.** A command holds an advisory lock on the folder while it replaces a file there. On a file system without such locks it goes on as before.

**Cost.** A command may wait while another writes one file. Each still wrote the whole file as it had it, so the last to save decided what the file said. That was [N155](n155-a-command-erased-what-another-wrote.md).

**Test.** `commands_that_save_one_folder_at_once_all_succeed_and_leave_it_whole` failed in five runs of five without the fix. An independent attack on real relays found N155, and no other failure.
