# Everyday faults of the command line and the unit

Bug: EV1, EV3, EV9 and ST2

Found by: trials of everyday use and of stress at `f1688e7b`.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| EV1. `chat` obeyed a pasted `/remove` or `/leave`, and held back a pasted path | It took a paste for typing | It asks the terminal to mark pastes. Pasted lines go as they are, and it asks about one whose first word is a slash and letters | `chat_sends_pasted_lines_as_they_are_and_asks_before_it_obeys_one` |
| EV3. `send` hid refusals while its pipe was open | Every outcome waited for the end of the input | Fates are printed as they come, and a long outage is told of | `each_lines_fate_is_told_while_the_input_is_open` |
| EV9. A reload in the first 2 ms ended a relay for good | No program can handle a signal before it runs, and systemd takes SIGHUP for a clean exit | The unit restarts after that signal | `the_unit_keeps_the_relays_memory_off_the_disk_and_outlasts_an_early_reload`, which only reads the unit. It was not run under systemd |
| A diverged relay could not start again once its program had been replaced | Linux then adds ` (deleted)` to its path | The path is read at the start | `such_a_relay_starts_again_although_its_program_has_been_replaced` |
| ST2. `hawser-load` panicked at a group of 20,000, and called refused additions a loss | It did not know the largest group | It refuses a plan in which any group would pass that size | `a_workload_whose_group_begins_or_grows_too_large_is_refused` |

**Pastes.** A misspelt command is asked about too, or [VA14](va14-chat-sends-the-line-after-a-remove.md) would return. Enter is no answer, since it often follows a paste unseen, and nor is a key that was pressed before the question. Telling a paste by the speed of its keys was not tried: a slow link bunches typed keys too.

**Feeds.** The first design printed from the task that queues. A program that writes all its lines before it reads any would then have deadlocked on a full pipe, so printing has a thread. `a_program_may_write_all_its_lines_before_it_reads_any_fate` holds that.
