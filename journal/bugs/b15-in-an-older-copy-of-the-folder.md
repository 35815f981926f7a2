# In an older copy of the folder, `certify` omits the push key

Bug: B15, S17

Found by: the independent test of upgrades at `414cbc76`.

**How it showed.** In a second copy of the folder, `certify` leaves out push.key and `enable-push` makes another, both without a word.

**Cause.** Both commands went by the folder alone, and no node reported its key.

**Fix.** Each node's status has the public key. In a folder whose key is not the nodes', `enable-push` refuses and `certify` warns. Both say where to copy it from, or that no node could be asked. Status warns if the nodes differ. The guide has operators back up `push.key`.

**Test.** `a_folder_without_the_push_key_makes_no_other_and_warns_of_a_node_without_one` in [`copies.rs`](../../crates/cli/tests/relays/copies.rs).
