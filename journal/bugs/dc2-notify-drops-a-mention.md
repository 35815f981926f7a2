# `notify` drops a mention that an edit adds

Bug: DC2

Found by: the independent test of the fixes at `c8a84c5a`.

**How it showed.** `notify` told of a group while another had a backlog, and was stopped. An earlier message there was edited to mention her, and the next `notify` printed nothing.

**Cause,** by reading. The edit is folded into its original's position, which is below the bookmark that K25's fix keeps for that group.

**Fix.** That bookmark is now a mark of the library's. An edit is told of by itself if its message is not beyond that.

**Tests.** `notify_tells_of_a_mention_that_is_edited_into_a_message_which_it_had_passed_early`, and [`dc2_notify_drops_a_mention.py`](../../audit/bugs/carrying/dc2_notify_drops_a_mention.py).
