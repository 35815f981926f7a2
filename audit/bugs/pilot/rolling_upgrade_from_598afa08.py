#!/usr/bin/env python3
"""Nine relays and three edges of 598afa08 are upgraded, rolled back and upgraded for good, under that release's load.

Beside the load, command-line devices of both releases send messages and files, and others stay away until the end.
SEED, RATE, RTT_MS (between regions), STEP_S, and LOAD=new (this release's devices play the load) vary it.
"""

import json
import os
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from load_in_parts import Load, Steps
from shared.people import gather
from xw_kit import HAWSER, NINE, OLD, attach, expect, files_of, main, note

EDGES = ["east-a", "west-a", "south-a"]
STEP_S, SET_UP_S = float(os.environ.get("STEP_S", 6.2)), 20
LOAD_FROM = (HAWSER if os.environ.get("LOAD") == "new" else OLD).parent
WORKLOAD = """seed = {seed}
warmup_s = 2
duration_s = {duration_s}
drain_s = 20
[cluster]
nodes = [3, 3, 3]
client_rtt_ms = 30
[population]
devices = 1500
groups = 80
size_median = 15
size_max = 200
online = 0.6
[traffic]
rate = {rate}
[churn]
join = 5
leave = 2
remove = 5
rotate = 10
online_s = 60
"""


def there_and_back_and_there(site):
    site.tool, site.settings = OLD, "snapshot_kib = 128\ntrim_delay_s = 2\n[archive]\nseal_kib = 128\nseal_age_s = 10\n"
    site.round_trip_ms = int(os.environ.get("RTT_MS", 0))
    site.found(NINE, EDGES)
    writers = [*site.enrol("oli", region="west"), *site.enrol("ana", program=HAWSER)]
    away = [*site.enrol("otto", "olga", region="south"), *site.enrol("ben", program=HAWSER, region="west")]
    followers = [*site.enrol("ofo"), *site.enrol("nfo", program=HAWSER, region="south")]
    group = gather(writers[0], "quay", writers[1], *away, *followers)
    for it in followers:
        site.spawn(f"follow-{it.name}", [*it.command, "--json", "read", group, "--new", "--follow"])
    said, files, slow, over, steps = {it.name: [] for it in writers}, {}, [], threading.Event(), Steps(STEP_S)

    def write(phone):
        n = 0
        while not over.wait(0.4):
            n, during = n + 1, steps.current
            text = f"{phone.name} {n} {'x' * (n % 50)}."
            if n % 25 == 0:
                answer, files[text] = attach(phone, group, text, random.choice([1000, 200_000, 1_500_000]))
            elif n % 25 == 12:
                answer, text = phone.run("rotate", group, timeout=60), None
            else:
                answer = phone.run("send", group, text, timeout=60)
            said[phone.name] += [text] if text else []
            if answer.code or answer.seconds > 3:
                slow.append(f"{phone.name} {n} in '{during}': {answer}")

    def roll(names, program):
        for it in names:
            steps.add(f"{'upgrade' if program == HAWSER else 'roll back'} {it}", site.swap, it, program)
    def kill():
        killed.append(max(NINE, key=lambda it: site.metric(it, "hawser_led_shards")))
        site.stop(killed[0], how=signal.SIGKILL)
    def back_up(name):
        answer = site.admin("backup", site.folder / name)
        expect("R131", f"a backup is made {name}", not answer.code, answer)
    def again():
        expect("R155", "finish-upgrade refuses", site.admin("finish-upgrade").code)
        site.start(killed[0]), site.order("wait"), back_up("midway")
    def finish():
        answer = site.admin("finish-upgrade")
        expect("R155", "finish-upgrade ends", not answer.code, answer), back_up("after")
    killed, seed = [], int(os.environ.get("SEED") or random.randrange(10**9))
    order = random.Random(seed).sample(NINE + EDGES, 12)
    steps.add("nothing")
    roll(order[:6], HAWSER), steps.add("kill the busiest", kill), steps.add("start it", again), roll(order[6:], HAWSER)
    roll(random.Random(seed + 1).sample(order, 12), OLD), roll(random.Random(seed + 2).sample(order, 12), HAWSER)
    steps.add("finish", finish), steps.add("nothing"), roll(["east-1", "west-a"], HAWSER)
    duration_s = int(steps.times()[-1] + 10)
    workload = WORKLOAD.format(seed=seed, duration_s=duration_s, rate=os.environ.get("RATE", 300))
    note("seed", seed), back_up("before")
    site.tool = HAWSER
    load = Load(site, workload + steps.faults(), SET_UP_S, "--transport=both", binaries=LOAD_FROM, environment=site.environment)
    threads = [threading.Thread(target=write, args=[it], daemon=True) for it in writers]
    [it.start() for it in threads]
    steps.take(load, duration_s)
    over.set(), [it.join() for it in threads]
    steps.judge(load.judge())
    expect("D120", "no command fails or takes over 3 s", not slow, "\n".join(slow))

    def is_whole(texts):
        return all([it for it in texts if it.startswith(name)] == own for name, own in said.items())
    for it in followers:
        lines = [json.loads(line) for line in site.log(f"follow-{it.name}").splitlines() if line.startswith("{")]
        expect("P9", f"{it.name} followed it all", is_whole([it["text"] for it in lines if it.get("kind") == "message"]), len(lines))
    away[1].command[0] = HAWSER
    for it in NINE[:4]:
        site.wipe(it)
    def read(it):
        expect("P9", f"{it.name}, who was away, reads it all with four relays lost", is_whole(it.texts(group, 60)) and not it.troubles(group), sum(map(len, said.values())))
        got = files_of(it, group)
        expect("Q2", f"{it.name} saves every file", got == files, [v for k, v in got.items() if files[k] != v][:2] or len(files))
    list(ThreadPoolExecutor(3).map(read, away))
    site.complaints()


main(there_and_back_and_there)
