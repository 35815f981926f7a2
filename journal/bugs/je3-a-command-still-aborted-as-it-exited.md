# A command still aborted as it exited

Bug: JE3

Found by: the independent check of the record at `8c198bde`.

**How it showed.** `cancel` printed its answer, and died of SIGABRT. With two threads paused, 8 of 8 commands did. Their work was saved.

**Cause.** As [N514](n514-a-command-aborted-as-it-exited.md), but the late thread was making its first dial.

**Fix.** `.cargo/config.toml` builds AWS-LC without its jitter source, which is what was freed at the exit. That covers every thread, in the bindings too.

**Cost.** Seeds come from the operating system, and not from the processor's jitter. A Rust program that uses our crates from another workspace must set `AWS_LC_SYS_NO_JITTER_ENTROPY=1` itself, so N514's fix stays.

**Test.** [`je3_a_command_aborts_as_it_exits.py`](../../audit/bugs/record/je3_a_command_aborts_as_it_exits.py).
