#!/usr/bin/env python3
"""XP1's crowd at once, twice and four times its size, over each transport and through edges.

Useful work is the crowd's backlogs, over the time until the checker saw the last of them read. A larger crowd must get
85% of the best. It takes root, four cores, and ten minutes for each case. Name a case after the programs' folder to run
only that. CROWDS gives other multiples.
"""

import os

from xp_kit import FEW_THREADS, SEALED, Run, check, check_crossing, links_of, main, morning, seconds, table

SLEEPERS, CREWS, BACKLOG_MB = 1200, 200, 0.28
CROWDS = [int(it) for it in os.environ.get("CROWDS", "1 2 4").split()]


def play(programs, case, transport, edges=(0, 0, 0)):
    rates = []
    for times in CROWDS:
        workload = morning([5, 4, 4], SLEEPERS * times, CREWS * times, at_s=3, over_s=4, drain_s=150 * times, rate=50, edges=edges, abroad=True)
        run = Run(programs, workload, FEW_THREADS + SEALED, links_of(2), limit_s=600 * times, transport=transport)
        table(run)
        check_crossing(run, case)
        waits, sends = run.report["morning_wait_ms"], run.report["sends"]
        rates.append(SLEEPERS * times * BACKLOG_MB * 1000 / waits["backlog"]["max"])
        detail = f"{rates[-1]:.2f} MB/s; the last backlog took {seconds(waits['backlog']['max'])}, and the slowest reply {seconds(waits['reply']['max'])}"
        holds = run.report["owed_at_end"] == 0 and sends["acknowledged"] == sends["planned"]
        check(holds, f"P17: {times} times the crowd is served, and every send is acknowledged, {case} [{detail}]")
    least = min(rates[1:], default=rates[0]) / max(rates)
    check(least >= 0.85, f"P17: a larger crowd gets 85% of the best useful work, {case} [{least:.0%}]")


def websocket(programs):
    play(programs, "over WebSocket", "websocket")


def quic(programs):
    play(programs, "over QUIC", "quic")


def through_edges(programs):
    play(programs, "through edges", "websocket", edges=(5, 4, 4))


main(websocket, quic, through_edges)
