# A witness that was restored with its log was believed

Bug: N64

Open: If a relay's `run_dir` is kept while it is stopped, and an old copy of the file in it is written back in place, without its times, together with the data directory of the same moment and with no reboot between, the relay votes as if it had forgotten nothing and a group can fork; never copy that directory.

**How it showed.** On real files, a backup held both the data directory and the [witness](r21-a-restart-stops-a-bare-majority.md), as one of the whole file tree does. Both were put back
with no reboot since. The node kept its votes, without the entries that it had acknowledged after the backup.

**Cause.** The witness was tied to the boot and to nothing else. Only a sentence in the guide kept it out of backups.

**Fix.** Its checksum also covers its inode's number and time of birth, so a copy in a new file says nothing. That is every copy under the systemd unit, where stopping the relay deletes the file.
A file that is overwritten in place is refused if its times of modification and of change differ, as they do after any tool that restores times.

**What stays open.** A plain write into the same file is just what the relay does itself.

**Cost.** Changing the file's owner, mode or label between two processes costs the node its votes.

**Tests.** `a_witness_that_is_put_back_with_its_log_keeps_no_vote` fails without the fix. `a_witness_that_is_rewritten_in_place_keeps_no_vote` is an expected failure.

**Tests that changed.** Two of the log's tests ran `cp` and `mkfifo`, and now do the same in their own process. Until a child has started its program it holds its parent's locks and ports, and that
made another test fail to restart a node.
Checked independently: the pipe and the copies are the same, and no assertion has changed.
