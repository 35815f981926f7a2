#!/usr/bin/env python3
"""P1, P2: on tight disks, 3 nodes of 9 are cut off for longer than `presume_lost_s`, and 4 others are lost."""

import os
import time

from kit import MIB, NINE, expect, main, note, wait_until, within


def play(make, tight, wait_s, lose, **settings):
    # Small caches, so that history is read from its fragments, as all but the latest is on a real cluster.
    archive = dict(seal_kib=256, keeper_mib=0, recent_mib=1, cache_mib=1, **settings)
    world = make(NINE, dict(disk=dict(reserve_mib=2), archive=archive), islands=3)
    for node in world.nodes:
        world.mount(node.data / "archive", 128)
    ana, ben = world.start().enrol("ana", "ben")
    group, said = ana.create("quay", ben), []
    ben.must("accept", group)

    def talk(label, count):
        texts = [f"{label} {n} {os.urandom(20_000).hex()}" for n in range(count)]
        for n in range(0, count, 25):
            # The cluster may refuse what it cannot keep safe. Only what it acknowledges is owed.
            answer = ana.run("send", group, lines="\n".join(texts[n : n + 25]), timeout=20)
            said.extend(texts[n : n + len(answer.lines)])
            if answer.code:
                note("sending stopped:", answer)
                break
        time.sleep(6)

    talk("past", 600)
    share = world.metric(world.nodes[0], "archive_share_bytes")
    # Disks of 1.6 times their share, as the guide's are.
    for node in world.nodes if tight else ():
        world.leave_free(node.data / "archive", share * 6 // 10 + 2 * MIB)
    time.sleep(3)
    note("before the cut:", world.status())
    world.cut()
    time.sleep(wait_s)
    talk("meanwhile", 200)
    what = lose(world, world.nodes[:4])
    for node in world.nodes:
        world.leave_free(node.data / "archive", None)
    within(45, lambda: ben.texts(group, timeout=5)[: len(said)] == said)
    got = ben.texts(group, timeout=5)[: len(said)]
    expect("P2", f"{what}: a member that was offline reads every acknowledged message", got == said, f"{len(got)} of {len(said)}")
    if got != said:
        running = [node for node in world.nodes if node.process]
        note("at the end:", world.status(), "exit", world.admin("status").code)
        metrics = {line for node in running for line in node.get("/metrics").decode().splitlines() if line.startswith("hawser_archive") and ("lost" in line or "unreadable" in line)}
        note("metrics:", sorted(metrics))
        note("errors:", [line[28:220] for node in running for line in (node.folder / "log").read_text().splitlines() if "ERROR" in line][:2])
        if len(running) == len(world.nodes):
            expect("D16", "history that is beyond repair is reported", any(world.metric(node, "archive_lost_fragments") for node in running))
        expect("D17", "status does not say that history stays readable when it is not", "stays readable" not in world.status())
        note("the reader's next message:", ben.run("send", group, "anyone?", timeout=10))
        if len(running) < len(world.nodes):
            world.start()
            within(60, lambda: ben.texts(group, timeout=5)[: len(said)] == said)
            note("with the four crashed disks put back, it reads", len(ben.texts(group)))


def crash(world, lost):
    for node in lost:
        node.kill()
    world.heal()
    try:
        wait_until(lambda: all(node.ready() for node in world.nodes if node.process), "the other five are ready")
    except RuntimeError:
        note(world.admin("status").out)
        raise
    return "4 of 9 crash for good as the partition heals"


def empty(world, lost):
    world.heal()
    wait_until(lambda: all(node.ready() for node in world.nodes), "every node is ready")
    note("every /readyz is 200, and the three lack", [world.metric(it, "archive_lacking_fragments") for it in world.islands], "fragments")
    for node in lost:
        world.wipe(node)
    for node in lost:
        node.start()
    return "4 disks of 9 are emptied once all are ready"


def crashed(make):
    """With the default `presume_lost_s` and rate of repair."""
    play(make, True, 65, crash)


def emptied(make):
    """The repair is slowed so that, as on real disks, it does not end within a second."""
    play(make, True, 10, empty, presume_lost_s=5, repair_mib_per_s=1)


def control_with_room(make):
    play(make, False, 10, crash, presume_lost_s=5)


main(crashed, emptied, control_with_room)
