# Beside another command, `remove` sat out its timeout before it queued anything

Bug: J12, G17

Found by: the independent tests of clients' records and of membership at `414cbc76`.

Beside a `send` that read a pipe, `remove --timeout 20s` took 20.8 s, and its target read all that was sent meanwhile. `add` exited with 4 on a healthy cluster.

**Cause.** A change first waited for this process to connect, for all of `--timeout`. The device went to the other process at once, so this one never did.

**Fix.** That wait ends as soon as another process takes the device, and after two seconds at most. Keeping the device for the wait was considered: it would hold up the other process and queue the removal no sooner.

**Test.** `a_removal_is_queued_beside_other_commands_whatever_its_timeout`.
