# No command restores a backup if the nodes' folders went with their machines

Bug: XU1

Found by: the independent test as a member of the public at `598afa08`. What follows is of that commit.

Open: No command restores a backup if the nodes' folders went with their machines.

**Harm:** broken promise: the backup is of no use when it is needed. **Takes:** a rare fault, the loss of every machine, and a natural reading of the guide.

**Steps.** Keep `authority/`, `push.key`, `operator/` and `federation.toml`, and leave each `nodes/NAME/` on its node only. Make a backup. Lose the three machines.

**Expected:** whoever has the authority's key can equip nodes and restore. **Got:**
- `renew` writes only `node.crt` and `node.key`. There is no `relay.toml`, and no `directory.key`, without which a relay does not start.
- `certify` refuses the old names. With new names it works, but `forget`, `add`, `replace`, `declare-dead` and `restore` all exit with 5, as they ask only the lost nodes.

**Promise:** R133. The guide's table marks only `authority/` and `push.key` "to back up", and says that `nodes/NAME/` is for "that node alone". Its section on backups does say to keep "a copy of your federation folder".
That copy can be short too. With several operators, a node's folder is only where it was certified, and `admin backup` elsewhere gives no warning. With one such node of three, `declare-dead --accept-loss` got past it (once).

There is a way out that no guide gives (tried once): certify dummy nodes, take their `directory.key` files for the old nodes, and supply each `relay.toml` by hand.

**Cause** (read, and it fits): only `equip` writes those files (relay/src/federation/directory.rs:243), and only for a new name. `renew` (line 169) does not.

**Rule:** the authority's key and `federation.toml` are enough to make any listed node's whole folder again.

**Fix.** None has been tried.

**Test.** `audit/bugs/durability/xu1_a_restore_needs_the_lost_nodes_folders.py`, expected to fail.
