#!/usr/bin/env python3
"""CA1: `remove` from three nodes to two returns while only one holds history, so changing that one's disk loses it."""

import os
import signal
import sys
import time

sys.path.insert(0, "audit/promises")
from kit import THREE, expect, main, note, wait_until, within


def play(make, is_frozen, waits, what):
    # The low rate stands in for a large history, and the small caches for one that is a day old.
    archive = dict(repair_mib_per_s=1, seal_kib=256, recent_mib=1, keeper_mib=0)
    world = make(THREE, dict(limits=dict(request_kib_per_s=200_000), archive=archive)).start()
    first, second, third = world.nodes
    ana, ben = world.enrol("ana", "ben")
    group = ana.create("quay", ben)
    ben.must("accept", group)
    if is_frozen:
        second.process.send_signal(signal.SIGSTOP)
        time.sleep(3)
    said = [os.urandom(50_000).hex() for _ in range(300)]
    ana.say(group, *said)
    time.sleep(7)
    second.mend()
    time.sleep(2)
    wait_until(lambda: all(it.ready() for it in world.nodes), "all are ready")
    removed = world.admin("remove", third.name)
    note("remove:", removed)
    assert removed.code == 0
    world.relays.forget([third])
    if waits:
        wait_until(lambda: not world.metric(second, "archive_lacking_fragments"), "it has its share")
    note("both ready:", first.ready() and second.ready(), "; lacking:", world.metric(second, "archive_lacking_fragments"), world.status())
    first.process.terminate()
    first.process.wait()
    world.wipe(first)
    first.start()
    within(50 if waits or not is_frozen else 12, first.ready)
    read = ben.texts(group, timeout=10)
    expect("P9, Q158", f"{what}: changing a disk after `remove` loses nothing", read == said, f"{len(read)} of {len(said)} are read; {world.status()[-330:]}")


def was_frozen(make):
    play(make, True, False, "a node was frozen earlier, and is ready again")


def control_never_frozen(make):
    play(make, False, False, "control, none was frozen")


def control_repaired(make):
    play(make, True, True, "control, waiting for the metric")


main(was_frozen, control_never_frozen, control_repaired)
