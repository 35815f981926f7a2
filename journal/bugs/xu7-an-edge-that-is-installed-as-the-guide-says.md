# An edge that is installed as the guide says cannot read its key

Bug: XU7, XW8

Found by: the independent test as a member of the public at `598afa08`. What follows is of that commit.

Open: An edge that is installed as the guide says cannot read its key.

**As XU7.**

**Harm:** broken promise. **Takes:** plain use.

**Steps.** As the guide says, copy `edges/east-a/` to `/etc/hawser`, and run the unit's command as the unit's user. It was also seen once with the real package.

**Expected:** it runs. **Got:** "cannot read /etc/hawser/edge.key: Permission denied". There is no `edge --check` to find that first.

**Promise:** R30, R165. **Cause** (confirmed by the control): the key has mode 600, and docs/operations.md:122 lacks the `install -g hawser -m 640` that relays have.

**Rule:** `scripts/check-install` plays the guide's steps for a relay and an edge, as the unit's user.

**As XW8.**

- **Harm:** a step that cannot be finished, minor. **Takes:** plain use.
- **Steps:** copy `edges/east-a/` to `/etc/hawser` as root, and run it as another user, as the unit does. The script uses `setpriv`, not systemd.
- **Got:** "cannot read /etc/hawser/edge.key: Permission denied". It starts with the relays' `install -g hawser -m 640`.
- **Runs:** 2 of 2. **Cause:** docs/operations.md:122. The key's mode is 600.
- **Rule:** `scripts/check-install` starts a relay and an edge by the guide's own lines.

**Fix.** None has been tried.

**Test.** `audit/bugs/durability/xu7_an_edge_installed_by_the_guide_cannot_read_its_key.py` and `audit/bugs/pilot/xw8_an_edge_installed_by_the_guide_cannot_read_its_key.py`, expected to fail.
