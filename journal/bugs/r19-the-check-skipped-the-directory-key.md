# `relay --check` did not read the directory key

Bug: R19

Found by: the independent review of `48cb672` (the relay's edges; the promises, checked from outside).

With `directory.key` missing, unreadable or another federation's, `hawser relay --check` exited 0, and the next start failed.
The check repeats what a start loads, and left that file out. It now loads the key as a start does. The fix costs nothing.

It also passed an archive whose folder could not be used, or was of another version, and a port that another program held. It now reads the archive's
marker and tries each port. A port that is in use counts against the check unless the running relay lists it in its status, which has one more field for that.
At first the check let any port pass if a relay held the log's lock and did not answer, as when `listen.admin` has changed too. A relay now writes its ports to `listening` in its `data_dir` as it starts,
and the check goes by that file in such a case. If the file is missing, as when the disk had no room for it, the check errs on the safe side and reports the relay's own ports as in use.

Tests: `a_check_fails_if_the_directory_key_would_stop_the_relay`, `a_check_fails_if_the_archive_would_stop_the_relay` and
`a_check_tells_a_port_that_another_program_holds_from_one_that_the_relay_does`. `a_check_finds_a_taken_port_although_the_running_relay_cannot_be_asked` fails without the file.

An independent check of that file found nothing wrong. One that a stopped relay has left is ignored, and a relay that cannot write it starts (`a_note_of_ports_that_is_stale_or_cannot_be_written_misleads_no_check_and_stops_no_relay`).
