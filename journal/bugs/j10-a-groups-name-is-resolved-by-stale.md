# A stale name picked the wrong group

Bug: J10, V19, F20

Found by: the independent check of the record against every promise at `414cbc76`.

`send NAME` posted in the group that used to have that name, or in a stranger's, and exited with 0.

**Cause.** A command asked the relays only if no stored group had the name.

**Fix.** Before it resolves a name, a command learns of new groups and reads every group's commits, which hold the names (`CatchUp::Names`). If a relay answers but that does not end in time, no group is picked. An id needs no wait.
With no relay in reach, or with `--no-wait`, the stored names must do. Those never pick a request for a message, as the true group's Welcome may be waiting.

**Cost.** A command that names a group waits a round trip, and for the other groups' commits. If the relays are silent it waits 5 seconds before it queues anything.

**Wrong guess.** `read` first asked for its preview after the check. By then the backlog had taken the link, so it now asks for both at once.

**Not chosen.** Refusing every request's name. Sending to a request by its name is a documented way to accept it, and after the check no other group has that name.

**Tests.** `a_name_means_the_group_that_has_it_now` and `a_name_that_is_not_checked_picks_no_request`.
