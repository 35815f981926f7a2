# No command restores a backup if the nodes' folders went with their machines

Bug: XU1

Found by: the independent test as a member of the public at `598afa08`.

**How it showed.** With `authority/`, `push.key`, `federation.toml` and a backup, but no `nodes/NAME/`, no command gave a node that could start. `renew` wrote no `relay.toml` or `directory.key`, and `certify` refused the old names.

**Cause.** Those files were written only for a new name.

**Fix.** `renew` makes whatever else the folder of a node lacks, if that node does not answer. It replaces neither file, and makes no second directory key for a node that runs. The guide marks `federation.toml` to be backed up.

**Test.** [The first case](../../audit/bugs/durability/xu1_a_restore_needs_the_lost_nodes_folders.py), which now also restores at other addresses, with no `operator/`.
