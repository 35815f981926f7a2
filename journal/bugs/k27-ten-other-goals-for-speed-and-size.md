# Ten other goals for speed and size are missed

Bug: K27

Found by: the review of the project's own records at `414cbc76`.

Open: Fourteen other goals for speed and size are missed.

**Not reached.** No fix has been tried.

**Test.** None yet.

Four more are the old limits of tests that had been eased. Each is now an expected failure at its old limit: `a_node_keeps_up_on_a_link_with_a_tenth_to_spare` (2.0 s, against 0.7),
`it_does_so_even_if_all_beyond_the_ideal_is_put_down_to_its_return` (1.68 crossings, against 1.6), `sharing_frames_halves_a_large_clusters_packets` (2,037 a second, against 2,000) and `at_any_overload_the_log_idles_for_under_two_percent`.
