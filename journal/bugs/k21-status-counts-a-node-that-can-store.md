# Status counts a node that can store no history as spare

Bug: K21

Found by: the review of the project's own records at `414cbc76`.

**How it showed.** A node whose `archive/fragments` is read-only, or whose archive's syncs hang, is counted as spare.

**Cause.** The trial write touched only `incoming`, and one that hung never failed.

**Fix.** Each trial also checks that `fragments` and each shard's folder in it can be written, and one that has taken five seconds has failed until it ends. The node is then left out by [one rule](../decisions/one-rule-for-spare-nodes.md).

**Test.** `a_node_whose_folder_of_fragments_is_unusable_is_no_spare` in [`spares.rs`](../../crates/cli/tests/relays/spares.rs). The hung sync is in [`k21_one_folder_of_fragments.py`](../../audit/bugs/leads/k21_one_folder_of_fragments.py).
