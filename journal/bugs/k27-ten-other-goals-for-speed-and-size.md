# Other goals for speed and size are missed

Bug: K27

Found by: the review of the project's own records at `414cbc76`.

Open: Fifteen other goals for speed and size are missed.

**Not reached.** No fix has been tried.

These ten rows are matters of speed or size alone, so they have measurements and no tests.

| Goal | Measured by `414cbc76` |
|---|---|
| With one slow relay, 1% of messages are late | 5.3% |
| `blackout` stalls sends for 10 s | 10.03 to 14.2 s |
| `LOSSES=1 scripts/operate` stalls them for 1 s | 2.3 and 3.9 s |
| An overload clears in 10 s, and a removal in it takes 1 s | 16 to 20 s, and 1.1 s |
| The attack `large-messages` delays other groups by 100 ms | 0.6 s |
| After a region's cut at the peak, p99 is under 1 s in 30 s | 40 s |
| Joining on an edge link takes 150 s | 186 s, on a starved machine |
| The newest message comes in 2 s, and a backlog at 60,000 a second | Up to 2.6 s, and 43,000 |
| Deliveries a CPU-second are 1.4 times 0.1.0's, at 2 µs a record | 0.86 times, and 4.3 µs |
| The web app has 1.5 MB | 1.68 MB |

Four more are the old limits of tests that had been eased. Each is now an expected failure at its old limit: `a_node_keeps_up_on_a_link_with_a_tenth_to_spare` (2.0 s, against 0.7),
`it_does_so_even_if_all_beyond_the_ideal_is_put_down_to_its_return` (1.68 crossings, against 1.6), `sharing_frames_halves_a_large_clusters_packets` (2,037 a second, against 2,000) and `at_any_overload_the_log_idles_for_under_two_percent`.

So is `nor_does_it_delay_them_before_an_entry_is_logged` (41 ms, against 10).

The fixes since `414cbc76` added one more: [harbor-day's excess p99](../runs/what-the-fixes-cost.md#the-fixes-after-414cbc76) was 103 ms, against 100. That one is [met again](../../docs/performance.md#the-main-job-on-one-machine).
