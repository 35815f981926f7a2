# Status counts a node that can store no history as spare

Bug: K21

Found by: the review of the project's own records at `414cbc76`.

Open: Status counts a node that can store no history as spare.

**How it showed.** A node whose `archive/fragments` is read-only, or whose archive's syncs hang, is counted as spare.

**Not reached.** No fix has been tried.

**Test.** [`k21_one_folder_of_fragments.py`](../../audit/bugs/leads/k21_one_folder_of_fragments.py), expected to fail.
