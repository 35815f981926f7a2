#!/usr/bin/env python3
"""Nodes are drained, emptied, added, removed and declared dead while devices come back to backlogs on disk. MIXED=1 leaves half on 598afa08."""

import os
import random
import shutil
import signal
import time

from load_in_parts import Load
from xw_kit import HAWSER, NINE, OLD, REGIONS, expect, main, note, spec, within

MIXED = bool(os.environ.get("MIXED"))
DURATION_S = 170
WORKLOAD = """seed = {seed}
warmup_s = 2
duration_s = {duration_s}
drain_s = 40
[cluster]
nodes = [3, 3, 3]
client_rtt_ms = 30
[population]
devices = 1200
groups = 60
size_median = 15
size_max = 200
online = 0.3
[traffic]
rate = 500
[churn]
join = 10
leave = 4
remove = 10
rotate = 20
online_s = 20
"""


def changes(site):
    seed = int(os.environ.get("SEED") or random.randrange(10**9))
    rng, edges = random.Random(seed), ["east-a", "west-a", "south-a"]
    site.settings = "snapshot_kib = 128\ntrim_delay_s = 2\n[archive]\nseal_kib = 128\nseal_age_s = 10\nrecent_mib = 0\ncache_mib = 1\n[limits]\npage_cache_mib = 1\n"
    site.program = {it: OLD for it in (NINE + edges)[seed % 2::2]} if MIXED else {}
    site.found(NINE, edges)
    copy = shutil.copytree(site.federation, site.folder / "copy")
    load = Load(site, WORKLOAD.format(seed=seed, duration_s=DURATION_S), 15, "--transport=both", federation=copy, environment=site.environment)
    note("seed", seed), time.sleep(30)
    live, numbers = list(NINE), iter(range(4, 99))

    def order(*words):
        answer = site.admin(*words, "--timeout", "60s")
        note(f"{time.time() - load.start:4.0f} s", words, answer if answer.code else f"{answer.seconds:.1f} s")
        if answer.code:
            expect("P18", f"{words} ends", False, site.admin("status").out)
    def fresh():
        name = f"{rng.choice(REGIONS)}-{next(numbers)}"
        site.order("certify", spec(name)), site.install(name)
        site.program[name] = rng.choice([OLD, HAWSER]) if MIXED else HAWSER
        site.start(name), within(10, lambda: site.get(name, "/healthz")[0] == 200)
        return name
    def drain():
        some = rng.sample(live, 3)
        [order("drain", it) for it in some], time.sleep(4), order("add", *some)
    def empty():
        some = rng.sample(live, (len(live) - 1) // 2)
        [site.wipe(it) for it in some], site.start(*some), order("wait")
    def replace():
        old, new = live.pop(rng.randrange(len(live))), fresh()
        rng.random() < 0.5 and site.stop(old, how=signal.SIGKILL)
        order("replace", old, new, "--skip-wait"), site.stop(old), live.append(new), order("wait")
    def dead():
        some = [live.pop(rng.randrange(len(live))) for _ in range(3)]
        site.stop(*some, how=signal.SIGKILL), time.sleep(4), order("declare-dead", *some), order("wait")
        new = [fresh() for _ in some]
        order("add", *new, "--skip-wait"), live.extend(new), order("wait")
    def edge():
        name = rng.choice(edges)
        order("drain-edge", name), site.stop(name), shutil.copy(site.federation / "federation.toml", site.etc(name)), site.start(name)
    steps = []
    while time.time() < load.start + DURATION_S - 10:
        steps = steps or rng.sample([drain, empty, replace, dead, edge], 5)
        steps.pop()(), site.copy_list()
    load.judge()
    print(load.merged.out[-2500:]), site.complaints()


main(changes)
