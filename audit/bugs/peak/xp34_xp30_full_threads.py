#!/usr/bin/env python3
"""XP30, XP34: relays whose node threads are full must shed work, and recover while the ordinary load goes on.

Nine relays' node threads share one core with a program that spins, and each gets about a twentieth of it, as if its processor
were that much slower. One relay of each region leads all its shards. For 20 s, 12,000 devices send about twice what those three
can take, while a crowd returns. It takes root, eight cores, 6 GB of memory and three minutes.
"""

import os
import subprocess
import sys
from pathlib import Path

from xp_kit import FEW_THREADS, SEALED, Run, check, main, seconds

NICE, SURGE, SURGE_S = 10, int(os.environ.get("SURGE", 18_000)), (5, 25)
WORKLOAD = f"""seed = 42
warmup_s = 6
duration_s = 60
drain_s = 90
cluster = {{ nodes = [3, 3, 3], client_rtt_ms = 40 }}
population = {{ devices = 12_000, groups = 4000, size_median = 3, size_sigma = 0.1, size_max = 8, online = 1.0 }}
traffic = {{ rate = 1000 }}
event = [{{ at_s = {SURGE_S[0]}, kind = "send", count = {SURGE * 20}, over_s = 20 }}]
night = {{ devices = 600, crews = 100, missed = [20, 20, 20, 20], hours = 0, at_s = 5, over_s = 20 }}
"""


def full_threads(programs):
    core, spinners = {max(os.sched_getaffinity(0))}, []

    def slow_down(relays):
        spinners.append(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
        os.sched_setaffinity(spinners[0].pid, core)
        for task in (it for relay in relays for it in Path(f"/proc/{relay.pid}/task").iterdir()):
            if (task / "comm").read_text() == "node\n":
                os.sched_setaffinity(int(task.name), core)
                os.setpriority(os.PRIO_PROCESS, int(task.name), NICE)

    try:
        run = Run(programs, WORKLOAD, FEW_THREADS + SEALED, slow_down)
    finally:
        for spinner in spinners:
            spinner.kill()
    refusals, logged = 'refusals_total{reason="node_thread"}', []
    for start in range(0, int(run.relays[0].samples[-1]["t"]) - 9, 10):
        logged.append(run.growth("records_total", start, start + 10) / 10 / len(run.relays))
        leaders = sum(next((it for it in relay.samples if it["t"] >= start + 9), {}).get("led_shards", 0) > 0 for relay in run.relays)
        print(f"        {start:3} s: {logged[-1]:.0f} logged and {run.growth(refusals, start, start + 10) / 10:.0f} refused a second; {leaders} leaders")
    sends, waits = run.report["sends"], run.report["wait_ms"]["all"]
    print(f"        deliveries took {seconds(waits['p50'])} at p50 and {seconds(waits['p99'])} at p99; phones were {run.report['clients']['lateness_p99_ms']:.0f} ms late")
    refused = run.growth(refusals, 0, 1e9)
    check(refused > 0, "the threads were full")
    check(refused < 2 * sends["planned"], f"P17: there are under two refusals for each message [{refused / sends['planned']:.2f}]")
    most = max(sum(it["led_shards"] > 0 for it in at) for at in zip(*(relay.samples for relay in run.relays)))
    check(most >= 6, f"P17: the full leaders share out their shards [{most} leaders at most]")
    holds = run.report["owed_at_end"] == 0 and sends["acknowledged"] == sends["planned"]
    check(holds, f"P17: the backlog clears with no operator [{sends['acknowledged']} of {sends['planned']} acknowledged]")


main(full_threads)
