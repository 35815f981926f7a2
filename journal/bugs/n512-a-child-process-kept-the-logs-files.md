# The process that resets connections kept the log's files

Bug: N512

Found by: `weather.py`, which passed, but could not unmount a killed relay's disk.

The log's engine opens its files without `O_CLOEXEC`, and the relay started `hawser reset-connections` after opening its log. That process so held every file that the log had at the start, for as long as the relay ran.
Trimming deleted them and freed nothing, which matters most to a relay that is restarted because its disk is full. No release had this.

The process now starts before the relay opens anything. Closing the descriptors in it would have needed unsafe code.

The test is `the_process_that_resets_connections_keeps_no_data_file_from_being_freed`.
