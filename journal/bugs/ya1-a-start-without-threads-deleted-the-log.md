# A start without threads called a sound log damaged, and the next deleted it

Bug: YA1

Found by: the second independent test of the core at `598afa08`.

**How it showed.** Three relays were started every 2 s with their limit on tasks used up. Each set its log aside as damaged, and its next start deleted that to set aside the empty one. Everything was lost.

**Cause.** `raft-engine` unwraps the building of its thread pool, and every panic while opening was taken for damage. A log that was set aside replaced the last.

**Fix.** A panic that carries an error of the system fails the start, and changes nothing. A damaged log never replaces another: later ones go to `damaged/log`, `damaged/log-2` and so on, until the operator deletes the folder.

**Test.** `a_start_that_can_make_no_thread_does_not_call_the_log_damaged`, `a_damaged_log_does_not_replace_one_that_was_set_aside_before`, and `audit/bugs/durability/ya1_a_start_without_threads_deletes_the_log.py`.

The first of those ran a second process at first. Its fork held other tests' locks on their logs for a moment, and they failed now and then. So only the script now denies the engine itself a thread.
