# `relay --check` did not read the directory key

Bug: R19

With `directory.key` missing, unreadable or another federation's, `hawser relay --check` exited 0, and the next start failed.
The check repeats what a start loads, and left that file out. It now loads the key as a start does. The fix costs nothing.

Test: `a_check_fails_if_the_directory_key_would_stop_the_relay`.
