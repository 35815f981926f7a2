# A relay never waits for its log

## The problem

Whatever reads a relay's standard error can stall, as journald or a container's log driver may. With three real relays whose pipes were full, killing one made the
other two log a line, from the thread that applies the logs. Sends then stopped until the pipes were read.

Three more writes were of the same kind: a panic's report, the error with which a relay exits, and the subscriber's own errors. Each would have kept a failed relay
from exiting, and so from being restarted.

## Options

- **Make standard error non-blocking.** The flag is shared with the parent process, a line can be torn, and it does nothing for a file on a hung disk.
- **A queue without a bound.** It turns a stalled reader into a leak.
- **A bounded queue that drops lines,** by `tracing-appender`. Chosen. It holds 10,000 lines, and the writer logs how many were dropped once it can write again.

Panics go through the same queue. A process that is ending has three seconds for its last lines, and then exits with the code that it would have had.

**Cost.** A relay that is killed outright loses what is still queued. The record of operators' orders can have gaps while the log is not read.

**Tests.** `relays_whose_logs_nobody_reads_start_serve_fail_over_and_stop` and `a_relay_that_fails_exits_though_nobody_reads_why`. Both fail on 0.1.0. No test overflows the queue.
