#!/usr/bin/env python3
"""KA19: on links that a returning crowd fills, a send waited 51 s and a removal 41 s.

That run's workload was not kept, and this is made from its description. On links of 10 MB/s, 420 devices return 1,500
messages behind, while 263 members are removed and three of nine relays fail in turn. The timers are the defaults.
It takes root, six cores and three minutes.
"""

from xp_kit import FEW_THREADS, SEALED, Run, check, links_of, main, morning, table

REMOVALS = '[[event]]\nat_s = 5\nover_s = 30\nkind = "remove"\ncount = 263\n'
FAULT = '[[fault]]\nat_s = {}\nkind = "{}"\ntarget = "any"\nfor_s = 6\n'


def full_links(programs):
    workload = morning([3, 3, 3], sleepers=420, crews=21, at_s=3, over_s=4, drain_s=150, rate=100, groups=5, missed=300)
    workload = workload.replace("duration_s = 11", "duration_s = 40") + REMOVALS
    workload += "".join(FAULT.format(*it) for it in [(8, "kill"), (18, "pause"), (28, "power_loss")])
    run = Run(programs, workload, FEW_THREADS + SEALED, links_of(10))
    table(run)
    print(run.output[run.output.find("workload:") :])
    check(run.code == 0, "P2, P14: every promise holds, with the limits on waiting, on full links")


main(full_links)
