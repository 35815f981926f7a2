# The audit had fallen behind the fixes

Bug: LC2

Found by: `make audit` and the independent check of the record, both at `e8b29c23`.

**How it showed.** All twelve scenes reported lost messages, two also reported a refused message that appeared, and `commands.py late_threads` hung. The eight workloads held.

**Causes.** Three changes to the product had not been followed in the audit, which `make test` does not run.

- Since [V13](v13-a-killed-script-sent-half-a-line.md), `send --once` refuses a piped last line that has no newline. The audit joined its lines with newlines, as many scripts do.
- Since JB2, a message that failed for want of a seat gives up its key, so a repeat sends it.
- A command now has a worker thread, which the shim for late threads held too.

It also took a line that says `queued` for an acknowledgement.

**Fix.** The audit ends its last line, as the changelog tells scripts to. It drops a refusal only if that was for want of a seat, and the command was repeated. The shim spares the worker.

**Test.** `make audit`, and that case.
