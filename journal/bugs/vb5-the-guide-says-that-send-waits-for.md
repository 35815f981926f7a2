# The guide says that `send` waits for no other group's backlog, but it stays for old ones

Bug: VB5

Found by: the independent test of the clients at `9c3e7339`.

**How it showed.** A command that names a group waits only for that group, and at most 2 s more.

**Cause.** V14's fix has a command stay for other groups' old messages, which would otherwise expire.

**Fix.** The wait stays, as the cost of losing none. The guide and promise D133 now state it.

**Test.** None, as only documents changed.
