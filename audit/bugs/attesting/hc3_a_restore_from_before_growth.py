#!/usr/bin/env python3
"""Three nodes grow to seven. The three are restored from before that. Devices go on wanting four signatures."""
from common import *


def scene(make, grows):
    world = world_on(make, shards=1, round_trip_ms=0)
    ana, bo, cy = world.enrol("ana", "bo", "cy")
    old = list(world.nodes)
    snapshot(old, "backup")
    files = {it: it.read_bytes() for it in [*world.federation.glob("**/federation.toml"), *world.federation.glob("nodes/*/learned/*")]}
    if grows:
        world.order("add", "--skip-wait", *(it.name for it in certify(world, [*THREE, "east"])))
    for it in ana, bo:
        it.must("status")
    power_cut(world)
    del world.nodes[3:]
    put_back(old, "backup")
    for it in world.federation.glob("nodes/*/learned/*"):
        it.unlink()
    for path, content in files.items():
        path.write_bytes(content)
    start(*old)
    note(world.admin("resume", "--cancel-invitations"))
    note("wait:", world.admin("--timeout", "30s", "wait"), "| status exits with", world.admin("status").code, "| warns:", warns(world))
    label = "after growth and a restore" if grows else "control: after a restore alone"
    answer = ana.run("create", "new", "bo", timeout=20)
    expect("P14", f"{label}, an admin makes a new group, as the guide says", answer.code == 0, answer)
    answer = bo.run("send", cy.create("cy's", bo), "hello", timeout=20)
    expect("P12", f"{label}, a newcomer writes", answer.code == 0, answer)


def grown(make):
    scene(make, True)


def control(make):
    scene(make, False)


main(grown, control)
