# Files were never stored over slow links between relays

Bug: N1

Found by: not recorded.

## How it showed

With 50 KB/s into each follower, four blobs of 300 KB on three nodes were not stored in ten minutes, although the link could carry them in 24 s.

## The cause

Nearly all the traffic was repeats. A holder gave up a pull after 3.5 s, threw away the pieces that came later, and began again. A leader began a deposit again after 10 s, and holders then pulled what they had already written.

## The fix

A deposit's pulls wait as long as a repair's do, and a transfer counts no time while pieces of earlier ones are arriving from its node. A deposit lasts while its nodes are finishing earlier deposits. Later ones do not count, so files that keep coming cannot hide a node that never answers.

## What it costs

A deposit takes 4 s to notice a lost datagram, where it took half a second. Real nodes lose one only when a connection breaks or its queue is full.

## The test

`blobs_are_stored_over_links_whose_queues_outlast_a_timeout` failed with "ten minutes passed before the blobs are stored". `the_window_fills_any_path_with_a_short_queue_and_nothing_is_asked_for_twice` checks the rule for transfers.
