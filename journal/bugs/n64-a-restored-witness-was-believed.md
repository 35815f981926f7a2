# A witness that was restored with its log was believed

Bug: N64

Found by: a trial on real files; by whom is not recorded.

**How it showed.** On real files, a backup held both the data directory and the [witness](r21-a-restart-stops-a-bare-majority.md), as one of the whole file tree does. Both were put back
with no reboot since. The node kept its votes, without the entries that it had acknowledged after the backup.

**Cause.** The witness was tied to the boot and to nothing else. Only a sentence in the guide kept it out of backups.

**Fix.** Its checksum also covers its inode's number and time of birth, so a copy in a new file says nothing. That is every copy under the systemd unit, where stopping the relay deletes the file.
After each write, the witness's time of change goes in a second file, and the witness counts only while the two agree. The kernel sets that time, so writing an old copy into the same file spoils it, with or without the second file.

**Cost.** Each sync is followed by two more system calls. A process whose witness has had its owner, mode or label changed loses its votes. So did one that was killed between the two writes, until [PD1](pd1-a-kill-before-the-seal-cost-the-votes.md).

**Tests.** `a_restart_marker_that_is_put_back_with_its_log_keeps_no_vote` and `a_restart_marker_that_is_rewritten_in_place_keeps_no_vote`. The test of a torn witness rewrote it in place, and expected the whole one to count. It now also writes the second file, so
that it is still the checksum that refuses each torn byte.

**Tests that changed.** Two of the log's tests ran `cp` and `mkfifo`, and now do the same in their own process. Until a child has started its program it holds its parent's locks and ports, and that
made another test fail to restart a node.
Checked independently: the pipe and the copies are the same, and no assertion has changed.

The second file was checked independently. An orderly stop waits for the log's thread, so it cannot fall between the two writes, and the test of a torn witness is as strict. One way remains, and was reproduced: on a tmpfs, a program that maps the witness, reads it and then writes the old bytes through the mapping leaves its time of change alone, and the node then votes with an old log.

**That case is now closed too.** The second file also holds the witness's bytes. So a witness that is rewritten with no change of time disagrees with it, and an old second file has the wrong time.
`a_restart_marker_that_is_rewritten_with_no_change_of_time_keeps_no_vote` makes the same state without a mapping. This last step was checked independently, by reading: an old witness passes only with a second file that is made for it on purpose, from its old bytes and its present time.
