# A stale name picked the wrong group

Bug: J10, V19, F20

Found by: the independent check of the record against every promise at `414cbc76`.

Status: open

`send NAME` posted in the group that used to have that name, and exited with 0.

**Cause.** A command asked the relays only if no stored group had the name.

**Fix.** Before it resolves a name, a command learns of new groups and reads every group's commits, which hold the names (`CatchUp::Names`). If a relay answers but that does not end in time, no group is picked. An id needs no wait.

**Cost.** A command that names a group waits for the other groups' commits.

**Still open.** A name that only a stranger's request has still picks it. Refusing that breaks the documented `send NAME` to a request. With no relay in reach, or with `--no-wait`, the stored names are used.

**Tests.** `a_name_means_the_group_that_has_it_now`. `a_request_is_not_picked_by_its_name_alone` is expected to fail.
