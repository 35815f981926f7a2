# `notify` drops a mention that an edit adds

Bug: DC2

Found by: the independent test of the fixes at `c8a84c5a`.

Open: After being stopped during a backlog, `notify` can miss a mention that an edit adds.

**How it showed.** `notify` told of a group while another had a backlog, and was stopped. An earlier message there was edited to mention her, and the next `notify` printed nothing.

**Cause,** by reading. The edit is folded into its original's position, which is below the bookmark that K25's fix keeps for that group.

**Not reached.** No fix has been tried.

**Test.** [`dc2_notify_drops_a_mention.py`](../../audit/bugs/carrying/dc2_notify_drops_a_mention.py), expected to fail.
