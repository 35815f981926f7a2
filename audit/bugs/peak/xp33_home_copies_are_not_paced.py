#!/usr/bin/env python3
"""XP33: a crowd whose history needs no other relay fills its own relays' links, and the log waits behind it.

It is XP1's crowd, on the same links of 2 MB/s, but its groups are ordered in its own region. Its history is in home copies,
or still in memory. It takes root, two cores and three minutes. Name a case after the programs' folder to run only that.
"""

from xp_kit import FEW_THREADS, SEALED, Run, check, links_of, main, morning, seconds, table


def play(programs, settings, case):
    workload = morning([5, 4, 4], sleepers=1200, crews=200, at_s=3, over_s=4, drain_s=146, rate=50)
    run = Run(programs, workload, FEW_THREADS + settings, links_of(2))
    quorum, report = max(it["quorum"] for it in table(run)), run.report
    backlog_ms = report["morning_wait_ms"]["backlog"]["max"]
    check(quorum < 1.5, f"P2: the log's mean quorum wait stays under 1.5 s while devices read {case} [{quorum:.1f} s]")
    check(run.code == 0 and backlog_ms < 90_000, f"P17: the backlog clears within 90 s, from {case} [{seconds(backlog_ms)}]")


def home_copies(programs):
    play(programs, SEALED, "home copies")


def memory(programs):
    play(programs, [], "memory")


main(home_copies, memory)
