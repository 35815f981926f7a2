#!/usr/bin/env python3
"""XP32: on a morning through edges, a device that returned just as a region did waited 74 s to send.

This is that morning at a few hundredths of its size, with links that have room. It has shown the wait only on many machines.
It takes root, four cores and two minutes.
"""

from xp_kit import FEW_THREADS, SEALED, Run, check, main, morning, seconds

POWER_CUT = '[[fault]]\nat_s = 10\nkind = "power_loss"\ntarget = "region:0"\nfor_s = 15\n'


def region_returns(programs):
    workload = morning([3, 3, 3], sleepers=900, crews=30, at_s=3, over_s=45, drain_s=90, rate=100, groups=4, missed=100, size=200, edges=(3, 3, 3))
    run = Run(programs, workload + POWER_CUT, FEW_THREADS + SEALED)
    reply = run.report["morning_wait_ms"]["reply"]["max"]
    check(run.code == 0 and reply < 20_000, f"P2: no returning device's send waits 20 s [{seconds(reply)}]")


main(region_returns)
