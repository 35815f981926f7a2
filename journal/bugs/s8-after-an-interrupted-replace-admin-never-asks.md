# After an interrupted `replace`, `admin` never asks the new nodes

Bug: S8

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** After an interrupted `replace`, `admin` never asks the new nodes, and says that no node answers.

**Cause.** Commands asked only the nodes that the folder listed, which a command sets as it ends.

**Fix.** If none of those is ready, they ask the folder's other nodes, and believe any that is.

**Cost.** In an outage, a look may take two seconds more for nodes that are switched off.

**Test.** `members_that_the_folder_does_not_list_yet_are_asked_if_no_other_answers` in [`copies.rs`](../../crates/cli/tests/relays/copies.rs).
