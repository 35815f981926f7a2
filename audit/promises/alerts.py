#!/usr/bin/env python3
"""D15, D16, D30: what pages, by a real cluster's metrics, and what devices do when history is lost and comes back.

Each state is scraped once, and the alert rules see it last for 20 minutes, so no rule on a rate is tried. It needs `promtool`.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

from kit import THREE, expect, main, within

sys.path.append("audit/bugs")
from xe_kit import Edge  # noqa: E402

RULES = Path.cwd() / "deploy/prometheus/alerts.yml"


def firing(world):
    series = []
    for node in world.nodes:
        page = node.process and node.get("/metrics")
        for line in [f"up {int(bool(page))}", *(page or b"").decode().splitlines()]:
            if sample := re.fullmatch(r"(\w+)(?:\{(.*)\})? (\S+)", line):
                labels = ",".join(filter(None, ['job="hawser"', f'instance="{node.name}"', sample[2]]))
                series.append(dict(series=f"{sample[1]}{{{labels}}}", values=f"{sample[3]}+0x25"))
    # The test expects none, so promtool prints those that fire.
    query = dict(expr='count by (alertname) (ALERTS{alertstate="firing"})', eval_time="20m", exp_samples=[])
    test = dict(rule_files=[str(RULES)], tests=[dict(interval="1m", input_series=series, promql_expr_test=[query])])
    (world.folder / "test.yml").write_text(json.dumps(test))
    run = subprocess.run(["promtool", "test", "rules", world.folder / "test.yml"], capture_output=True, text=True)
    names = set(re.findall(r'alertname="Hawser(\w+)"', run.stdout + run.stderr))
    if run.returncode and not names:
        raise RuntimeError(run.stdout + run.stderr)
    # That one is about this machine's disk.
    return names - {"DiskFilling"}


def pages(world, state, *names):
    holds = within(60, lambda: firing(world) >= set(names) if names else not firing(world))
    expect("D30", f"{state}: {', '.join(names) or 'no alert'}", holds, sorted(firing(world)))


def metrics(make):
    world = make(THREE).start()
    of_relay, of_edge = world.nodes[0].get("/metrics"), Edge(world, "east-a").start().fetch("/metrics")
    missing = set(re.findall(r"hawser_\w+", RULES.read_text())) - set(re.findall(r"(?m)^hawser_\w+", of_relay.decode()))
    missing -= {"hawser_edge_ready"} & set(re.findall(r"(?m)^hawser_\w+", of_edge.decode()))
    expect("D30", "a relay serves every metric that the rules name, and an edge its own", not missing, missing)


def outages(make):
    world = make(THREE).start()
    pages(world, "all is well")
    world.nodes[0].kill()
    pages(world, "one of three is down", "NodeDown", "NoSpareNodes")
    world.nodes[1].kill()
    pages(world, "two are down", "ShardLeaderless", "Outage")
    world.nodes[2].kill()
    pages(world, "all are down", "Outage")
    world.nodes[2].start()
    pages(world, "one is back", "Outage")
    world.start()
    holds = within(60, lambda: firing(world) == {"InvitationsHeld"})
    expect("D30", "all are back: InvitationsHeld, and no other", holds, sorted(firing(world)))
    world.resume()
    pages(world, "the operator has answered")


def swap(world, part, out, into=None):
    """With every relay stopped, sets that part of each one's folder aside, and puts another in its place."""
    for node in world.nodes:
        node.kill()
    for node in world.nodes:
        (node.folder / part).rename(node.folder / out)
        if into:
            shutil.copytree(node.folder / into, node.folder / part)
    world.start()


def lost_history(make):
    world = make(THREE, dict(archive=dict(keeper_mib=0, recent_mib=1, cache_mib=1))).start()
    ana, ben = world.enrol("ana", "ben")
    group, said = ana.create("quay", ben), [f"{n} {os.urandom(10_000).hex()}" for n in range(200)]
    ben.must("accept", group)
    ana.say(group, *said)
    time.sleep(15)
    swap(world, "data/archive", "sound")
    expect("D16", "with every archive lost, status fails", within(30, lambda: world.admin("status").code > 0), world.status())
    pages(world, "every archive is lost", "HistoryLost")
    said.append("after")
    ana.say(group, "after")
    got = ben.texts(group, timeout=10)
    expect("D16", "a reader waits, and skips nothing", got == said[: len(got)] != said, f"{len(got)} of {len(said)}")
    swap(world, "data/archive", "emptied", "sound")
    within(60, lambda: ben.texts(group) == said)
    got = ben.texts(group)
    expect("D16", "with the archives back it reads on, with no gap", got[:200] == said[:200] and not ben.troubles(group), f"{len(got)} of {len(said)}")


def rolled_back(make):
    world = make(THREE).start()
    ana, ben = world.enrol("ana", "ben")
    group = ana.create("quay", ben)
    swap(world, "data", "older", "older")
    ana.say(group, "one")
    swap(world, "data", "newer", "older")
    answer = ana.run("send", group, "two", timeout=5)
    pages(world, "every relay is rolled back", "RolledBack")
    swap(world, "data", "abandoned", "newer")
    ana.say(group, "three")
    expect("D15", "with the newer disks back, the stopped group resumes", answer.code == 4 and ben.texts(group) == ["one", "two", "three"], answer)
    world.resume()
    pages(world, "the newer disks are back")


main(metrics, outages, lost_history, rolled_back)
