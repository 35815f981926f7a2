# Each group is caught up by itself, and the store says when

**The problem.** "Caught up" was one judgement about the whole device, known only to the process that held it. So work in one group ended the wait for another's rejoin
([N199](../bugs/n199-a-busy-group-cuts-catching-up-short.md)), a second process printed half a backlog ([N190](../bugs/n190-following-can-still-print-deleted-words.md)), and a wait for a group that ran out was called "no relay answered"
([N189](../bugs/n189-a-suspended-device-that-must-rejoin-cannot-leave.md)). A trial as a customer also found that a finished `send` did not exit until other groups had caught up, whatever its `--timeout`.

**The rule.**

- A group is caught up when it is settled, or has been read to the head seen on connecting and awaits no rejoin that it may make. A command waits for the group that it names, or else for each.
- A note in the store marks each group of whose backlog the timeline has only a part. It is written with the entries, so it outlasts a kill and a change of holder. Readers yield nothing while it is set. The holder clears it when the backlog ends or stalls.
- A device whose rejoin an operator has barred leaves without keys, if its user has asked to leave. What it had queued then fails, aloud.

**Wrong guesses.** Waiting for one group looked like the whole fix, but `send` never waited for catching up at all. Three loops read "until there is no more" from a timeline that a backlog was growing: the search for failures at the end of every command,
the fold, and `read`'s printing. Each now stops at the position where it began. With only the first mended, `read --timeout 1s` warned after a second and still took 4.86 s. With all three it took 1.92 s, as the fold comes after the wait.

Each call to the device's thread also waited for one of the backlog's transactions, and a command makes a dozen calls. After such a transaction, calls now go first, for at most as long as it took. That was not measured by itself.

| With 60,000 messages behind in another group | Before | After |
|---|---|---|
| `send` | 4.01 s | 0.41 s |
| `read -n1` | 4.30 s | 0.18 s |

Those are single runs on a busy machine, of a release build before and a test build after. They show only that the wait is gone: the next `status` took the 4 s instead.

**Options that were not built.**

- *A position in place of the flag.* The rest of a backlog may delete an earlier message too, so there is no position that is safe to read up to.
- *A cursor for each group in `notify`.* One long backlog would not delay other groups' alerts, but callers keep one bookmark, and rely on the timeline's order.
- *Leaving on any refusal of a rejoin.* A rate limit, or a second's suspension on others' word, would then cost queued messages. An operator's suspension has a refusal of its own instead.

**Cost.** `--timeout` now cuts a transfer that is making progress, which the next command resumes. A restored device that is only ever given commands about one group could take several to rejoin a group that is far behind, until [N221](../bugs/n221-a-restored-device-left-before-rejoining.md).
`notify` reads a backlog twice, first for its changes, so that it need not hold it in memory.

**Tests.** The three bugs' expected failures pass. N199's now gives `status` a short timeout, as it would otherwise wait a minute. New: `two_followers_on_one_device_print_nothing_that_a_backlog_deletes`,
`a_suspension_that_bars_a_rejoin_fails_queued_messages_only_for_a_leave` and `a_command_ends_without_another_groups_backlog_and_a_timeout_ends_the_wait_for_its_own`.
