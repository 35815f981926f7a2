# Removing running nodes while another was cut off left history that a minority could lose

Bug: R6

Found by: the independent review of `48cb672` (stored history).

## How it showed

One of nine nodes was cut off while a record was stored, and four running nodes were removed. The absent node returned, two others of the five were lost, and the record was gone.

## The cause

A change of the list was allowed once history outlasted a minority that included the nodes that were presumed lost. Nothing was recoded either, as that decision counted the absent node as a holder.

## The fix

A change is [allowed](../../crates/archive/src/planning/redundancy.rs) only if the nodes that have reported their fragments outlast a whole minority of the next list, or if it takes away nothing but lost nodes.
The second case now also needs enough nodes to read every segment, and no two nodes of the next list may share a row.

While running nodes are leaving, recoding counts no absent node as a holder, so the change still finishes where there is room. Where there is not, `hawser admin remove` refuses, and says to start
the absent nodes or declare them dead first.

The same mistake was made after `declare-dead`. Once a segment has lost rows with the nodes that held them, no node that is down counts as its holder, so it is recoded for the shorter list if there is room.

## What it cost

With nodes down, removing running ones may recode history that was left alone before, and on tight disks it is refused. A change with lost nodes waits until every running node holds all its fragments,
unless those that do outlast a whole minority.

## Tests

`a_list_that_is_shortened_while_a_node_is_cut_off_outlasts_a_minority_when_it_returns`, `running_nodes_leave_while_another_is_down_once_the_rest_outlast_a_minority_without_it`,
`running_nodes_are_not_removed_while_another_is_down_if_that_could_never_finish` and `what_an_absent_node_missed_is_recoded_when_others_are_declared_dead`.
