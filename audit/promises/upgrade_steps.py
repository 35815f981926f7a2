#!/usr/bin/env python3
"""D119: the steps in docs/upgrades.md, from release 0.1.0's binaries. RELEASED=FOLDER names those."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import kit
from kit import FIVE, HAWSER, Phone, call, expect, main, note, offline, within

RELEASED = Path(os.environ["RELEASED"]) / "hawser"


def relay(program, node, *flags):
    return call([program, "relay", "--config", node.folder / "relay.toml", *flags], node.clock.environment, limit=20)


def from_0_1_0(make):
    kit.HAWSER = RELEASED
    world = make(FIVE, dict(cluster=dict(run_dir="run")))
    for node in world.nodes:
        world.mount(node.folder / "run", 1)
    world.start()
    ana, ben, cho, eve, talker = world.enrol("ana", "ben", "cho", "eve", "talker")
    group, unused = ana.create("quay", ben, cho, eve, talker), world.invite("dan").out.strip()
    for phone in ben, cho, eve, talker:
        phone.must("accept", group)
    said = [f"history {n} {'x' * 500}" for n in range(500)]
    talker.say(group, *said)
    ana.read(group)
    queued = [offline(ana, *words).code for words in [("remove", group, "eve"), ("send", group, "queued")]]
    expect("D119", "0.1.0 queues a removal and a message", queued == [4, 4])

    def talk():
        while not (world.folder / "hush").exists():
            said.append(f"live {len(said)}")
            talker.run("send", group, said[-1], timeout=1)

    with ThreadPoolExecutor() as pool:
        talking = pool.submit(talk)
        try:
            upgrade_relays(world)
        finally:
            (world.folder / "hush").touch()
        talking.result()

    said.append("from an old device")
    answer = talker.run("send", group, said[-1])
    expect("D119", "a device that still runs 0.1.0 is told to update", "this app must be updated" in answer.error, answer)

    # Step 7.
    for phone in world.phones:
        phone.command[0] = HAWSER
    holds = within(60, lambda: not any(it.must("status")[0]["queued"] for it in (talker, ana)))
    texts = ben.texts(group)
    expect("D119", "every message arrives once, in order", holds and [it for it in texts if it != "queued"] == said, f"{len(texts)} of {len(said) + 1}")
    expect("D119", "the queued work is done, in its order", texts.count("queued") == 1 and "eve" not in ben.members(group) and "queued" not in eve.texts(group))
    dan = Phone(world, "dan").enrol(unused)
    ana.must("add", group, "dan")
    ana.say(group, "welcome")
    expect("D119", "an invitation from 0.1.0 works", dan.texts(group) == ["welcome"])

    ana.online()
    world.order("revoke", cho.device)
    spare = Phone(world, "cho-2").enrol(world.invite("cho", "--another-device").out.strip())
    holds = within(60, lambda: [it["status"] for it in spare.must("groups")] == ["member"])
    expect("D119", "a group from 0.1.0 has a roll, which seats a new phone by itself", holds)
    expect("D119", "nobody has a gap or an alarm", not any(it.troubles(group) for it in (ben, talker, dan, spare)))

    node = world.nodes[0]
    node.kill()
    answer = relay(RELEASED, node)
    expect("D119", "0.1.0 refuses an upgraded relay's disk", answer.code == 1, answer)
    ben.command[0] = RELEASED
    answer = ben.run("status")
    expect("D119", "and an upgraded device", answer.code == 6, answer)
    ben.command[0] = HAWSER
    world.start()
    expect("D119", "and harms neither", "welcome" in ben.texts(group) and not world.metric(node, "damaged_logs"))


def upgrade_relays(world):
    """Steps 1 to 5. One node's program is forgotten at first."""
    world.order("wait")
    checks = [relay(HAWSER, node, "--check") for node in world.nodes]
    expect("D119", "the new program's check passes beside each running relay", not any(it.code for it in checks), checks[0])

    began = time.monotonic()
    for node in world.nodes:
        node.process.terminate()
    for node in world.nodes:
        node.process.wait()
        # So does `systemctl stop`.
        for path in (node.folder / "run").iterdir():
            path.unlink()
    *upgraded, forgotten = world.nodes
    kit.HAWSER = world.relays.hawser = HAWSER
    world.order("enable-push")
    for node in upgraded:
        node.hawser = HAWSER
    for node in world.nodes:
        node.start()
    both = upgraded[0], forgotten
    holds = within(20, lambda: all("of the peer protocol" in (node.folder / "log").read_text() for node in both))
    expect("D120", "a node that still runs 0.1.0 is refused, and both sides log why", holds)
    answer = world.admin("status")
    expect("D120", "status names it", f"0.1.0 on {forgotten.name}" in answer.error, answer.error + answer.out)
    forgotten.kill()
    forgotten.hawser = HAWSER
    forgotten.start()
    world.order("wait")
    note(f"steps 3 to 5 took {time.monotonic() - began:.0f} s")
    expect("D260", "the cluster is at version 1", {world.metric(node, "cluster_version") for node in world.nodes} == {1})


main(from_0_1_0)
