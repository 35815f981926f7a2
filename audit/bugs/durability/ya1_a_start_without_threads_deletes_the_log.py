#!/usr/bin/env python3
"""YA1: a relay that cannot start a thread calls its sound log damaged, and its next start deletes that log. It needs root.

The relays run as a user of their own, whose limit on tasks (`ulimit -u`, as systemd's TasksMax) is used up for a moment.
"""
import os, random, resource, subprocess, time

from xc_kit import cluster, group_of, log
from kit import THREE, expect, main, within

USER = random.randrange(200_000, 900_000)


def start(node, tasks=None):
    limit = (lambda: resource.setrlimit(resource.RLIMIT_NPROC, (tasks, tasks))) if tasks else None
    user = node.user
    with open(node.folder / "log", "a") as out:
        command = [node.hawser, "relay", "--config", node.folder / "relay.toml"]
        node.process = subprocess.Popen(command, stdout=out, stderr=out, user=user, group=user, extra_groups=[], preexec_fn=limit)


def scene(make, regions, tasks):
    world = cluster(make, regions, 1)
    os.chmod(world.folder.parent, 0o755)
    subprocess.run(["chmod", "a+rx", world.federation, world.federation / "nodes"], check=True)
    for n, node in enumerate(world.nodes):
        node.user = USER + n
        subprocess.run(["chown", "-R", f"{node.user}:{node.user}", node.folder], check=True)
        start(node)
    world.order("wait")
    ana, ben = world.enrol("ana", "ben")
    group = group_of(ana, "dock", ben)
    ana.say(group, "one", "two", "three")
    for node in world.nodes:
        node.kill()
    # `Restart=on-failure` starts each again, two seconds after it has failed.
    for _ in range(4):
        for node in world.nodes:
            start(node, tasks)
        time.sleep(2)
        for node in world.nodes:
            node.kill()
    for node in world.nodes:
        start(node)
    is_back = within(30, lambda: all(it.ready() for it in world.nodes))
    said = [it.split("Z ", 1)[-1].strip()[:130] for it in log(world.nodes[0]).splitlines() if "ERROR" in it or "panicked" in it]
    expect("D7", "no sound log is called damaged", not any("damaged" in it for it in said), said[:4])
    kept = [it.name for it in world.nodes if any(b"ana" in file.read_bytes() for file in it.data.rglob("*.raftlog"))]
    expect("P1", "each disk still has the log, if only set aside", len(kept) == len(world.nodes), f"kept by {kept}")
    expect("D3", "the cluster resumes once threads can be had", is_back, "" if is_back else world.admin("status"))
    expect("P9", "Ben reads the three confirmed messages", (got := ben.texts(group, 5)) == ["one", "two", "three"], got)


def control(make):
    scene(make, THREE, None)


def three_relays(make):
    scene(make, THREE, 3)


def one_relay(make):
    scene(make, ["east"], 3)


main(control, three_relays, one_relay)
