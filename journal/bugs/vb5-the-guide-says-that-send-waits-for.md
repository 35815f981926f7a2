# The guide says that `send` waits for no other group's backlog, but it stays for old ones

Bug: VB5

Found by: the independent test of the clients at `9c3e7339`.

Open: The guide says that `send` waits for no other group's backlog, but it stays for old ones.

**How it showed.** A command that names a group waits only for that group, and at most 2 s more.

**Not reached.** No fix has been tried.

**Test.** [`vb5_send_waits_for_another_groups_backlog.py`](../../audit/bugs/signal/vb5_send_waits_for_another_groups_backlog.py), expected to fail.
