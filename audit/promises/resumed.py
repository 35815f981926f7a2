#!/usr/bin/env python3
"""D113: relays are told that their machines have been resumed from snapshots, while people work.

An ordinary file stands in for each relay's /dev/vmclock0, and no memory is really put back. SEED=N repeats the plan.
"""

import os
import random
import struct
import time

from kit import HAWSER, THREE, expect, main, note, within
from port import Port

# In a mount namespace of its own, a relay gets a /dev with that file and little else.
WRAPPER = """#!/bin/sh
exec unshare --mount sh -c 'mount --bind /dev/null "$0/null" && mount --bind /dev/urandom "$0/urandom" && mount --rbind "$0" /dev && exec "$@"' {} {} "$@"
"""


def show(node, migrations, generation):
    page = struct.pack("<4sI8xQQ72xQ", b"VCLK", 4096, migrations, 0x300, generation)
    with open(node.folder / "dev/vmclock0", "r+b", buffering=0) as device:
        device.write(page.ljust(4096, b"\0"))


def keeps_votes(world, node):
    """Starts a relay that has ended."""
    count = lambda: (node.folder / "log").read_text().count("keeps its votes")  # noqa: E731
    before = count()
    node.kill()
    world.start()
    world.order("wait")
    return count() > before


def resumed(make):
    seed = int(os.environ.get("SEED") or random.randrange(10**9))
    draw = random.Random(seed)
    note("seed", seed)
    world = make(THREE, dict(cluster=dict(run_dir="run")))
    for node in world.nodes:
        world.mount(node.folder / "run", 1)
        (node.folder / "dev").mkdir()
        for name in "null", "urandom", "vmclock0":
            (node.folder / "dev" / name).touch()
        show(node, 0, 0)
        node.hawser = node.folder / "wrapper"
        node.hawser.write_text(WRAPPER.format(node.folder / "dev", HAWSER))
        node.hawser.chmod(0o700)
    port = Port(HAWSER, world.start().folder / "port", world.federation, seed)
    admin, *crew = port.enrol(6, THREE)
    port.create(admin, crew), port.create(admin, crew)
    seen = []
    with port.working([admin, *crew], port.routine(admin, crew)):
        for node in draw.sample(world.nodes, 3):
            show(node, 1, 0)
            time.sleep(draw.uniform(2, 4))
            migrated = node.process.poll() is None and keeps_votes(world, node)
            node.strike("pause", draw)
            time.sleep(draw.uniform(0.5, 3))
            show(node, 2, 1)
            node.mend()
            running = within(30, lambda: node.process.poll() is not None) and not keeps_votes(world, node)
            node.kill()
            show(node, 3, 2)
            seen.append((migrated, running, not keeps_votes(world, node)))
    migrated, running, stopped = zip(*seen)
    expect("D113", "a live migration stops no relay, and a restart then keeps its votes", all(migrated), migrated)
    expect("D113", "a relay that is resumed exits, and starts again without its votes", all(running), running)
    expect("D113", "nor does one keep them that was not running when its machine was resumed", all(stopped), stopped)
    port.settle(port.people)
    summary, problems, _ = port.judge()
    expect("D113", "the audit's checker passes the record", not problems, f"{summary}; {problems[:4]}")


main(resumed)
