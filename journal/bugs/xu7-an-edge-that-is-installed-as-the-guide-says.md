# An edge that is installed as the guide says cannot read its key

Bug: XU7, XW8

Found by: the independent test as a member of the public at `598afa08`.

**How it showed.** An edge's folder was copied to `/etc/hawser`, as the guide said. The unit's user could not read `edge.key`.

**Cause.** The key has mode 600, and the guide lacked the `install` line that relays have. No test played the guide.

**Fix.** The guide has that line, and the one for renewing an edge.

**Tests.** [The guide's own steps](../../audit/bugs/pilot/xu7_xw8_xw4_the_guides_own_steps.py) runs its shell blocks as they stand, for three relays and an edge, as the units' user and with a read-only `/etc`. No systemd runs. The first cases are [XU7's](../../audit/bugs/durability/xu7_an_edge_installed_by_the_guide_cannot_read_its_key.py) and [XW8's](../../audit/bugs/pilot/xw8_an_edge_installed_by_the_guide_cannot_read_its_key.py).
