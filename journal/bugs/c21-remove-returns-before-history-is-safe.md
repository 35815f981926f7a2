# `remove` of dead nodes returned before history was safe, if another node was cut off

Bug: C21
Found by: the independent test of durability at `414cbc76`

One of 14 relays was frozen, and five others died and were removed. `remove` exited with 0, and all nine were soon ready.
Four were then killed, and a member who had been offline read 613 of 1,600 messages. On six relays the command said "Nothing needs to be recoded".

**Cause.** The command waited on a forecast, which knew only how many fragments each segment needs, and took every listed node for a holder.
What the frozen node had missed had one holder fewer. The leaders knew that, and were still recoding.

**Fix.** The archive says how much history is *exposed*, from the real layouts and the holders that the leaders' verdicts name. A layout is exposed if it has lost rows,
its known holders do not outlast a minority, and repair or recoding will improve on that. `remove` and `replace` wait until none is. The forecast now allows for the rows that leave.

We did not wait for `Health::settled`. With other nodes down that may never hold, as after one of three dead nodes is replaced, although no row was lost.

**Cost.** With another node down, `remove` takes as long as the recoding, or that node's repair if it returns.

**Test.** `history_is_exposed_until_it_outlasts_a_minority_without_a_node_that_was_absent`, and `a_forecast_counts_no_absent_node_as_a_holder_once_the_list_is_shorter`.
