# A command still aborted as it exited

Bug: JE3, EE7

Found by: the independent check of the record at `8c198bde`.

**How it showed.** `cancel` printed its answer, and died of SIGABRT. With two threads paused, 8 of 8 commands did. Their work was saved.

**Cause.** As [N514](n514-a-command-aborted-as-it-exited.md), but the late thread was making its first dial.

**A wrong guess.** We built AWS-LC without its jitter source, and did not rerun the script. An independent test did, and 16 of 16 commands still aborted (EE7). Another of that library's destructors has the same effect.

**Fix.** `hawser` flushes its output and ends by `_exit`, so no C destructor runs. We have not tried whether a program that uses the bindings can meet this.

**Test.** [`je3_a_command_aborts_as_it_exits.py`](../../audit/bugs/record/je3_a_command_aborts_as_it_exits.py).
