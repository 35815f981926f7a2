# Two interrupted cold starts and an old disk stop the third

Bug: FE3

Found by: the simulator, on a lead of the independent checks after `5af2dfa2`.

Open: If two cold starts are each cut short at their first write, and the first one's leader has its disk swapped out for the second and then back, writes stop until the operator empties that disk; nothing is lost.

**How it showed.** Of three nodes, two each held the mark of a cold start that no other had. They reported each other as diverged, and the cluster waited. It was not run on real relays.

**Cause.** A diverged node gives way only to a majority that differs from it, and the third node differs from neither. With no swap, the first leader has the best log, so the second mark follows its own.

**Not reached.** The earlier mark could give way to a later one to which a majority has pledged. But a saved commit index lags, so such a disk looks like one with acknowledged entries from before a restore of the others. We left that choice to the operator.

**Tests.** `two_interrupted_cold_starts_and_an_old_disk_do_not_stop_the_third` is expected to fail. `they_lose_nothing_and_the_third_ends_once_the_old_disk_is_emptied` passes.
