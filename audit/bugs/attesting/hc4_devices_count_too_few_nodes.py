#!/usr/bin/env python3
"""Devices take a minority's word for good, and nothing warns. To see how many signatures a device wants with no hostile
relay, the cluster is at last shrunk without the authority's key: a device with the right count must then add nobody."""
from common import *


def probe(world, kept, label, phone, control):
    world.order("wait")
    note("status warns:", warns(world))
    for it in phone, control:
        it.must("status")
    (world.federation / "authority").rename(world.folder / "authority")
    world.order("remove", *(it.name for it in world.nodes[kept:]))
    stop(*world.nodes[kept:])
    for it, name in (phone, label), (control, "control"):
        answer = it.run("create", "new", "cy", timeout=10)
        expect("P15, SEC", f"{name}: adds nobody on the word of {kept} of {len(world.nodes)} nodes", answer.code != 0, answer)


def upgrade(world, *phones):
    stop(*world.nodes)
    use(world, NEW, world.nodes, phones)
    start(*world.nodes)
    world.order("resume", "--keep-invitations")


def growth_that_finished_by_itself(make):
    world = world_on(make, regions=["east"], shards=1, round_trip_ms=0)
    ana, cy = world.enrol("ana", "cy")
    note(world.admin("--timeout", "5s", "add", *(it.name for it in certify(world, ["east", "east"]))))
    world.skip_to(1.1)
    note(world.admin("--timeout", "40s", "wait"))
    note(world.admin("status").out)
    probe(world, 1, "enrolled before the growth", ana, *world.enrol("bo"))


def upgrade_after_a_drain(make):
    world = world_on(make, PREVIOUS, shards=1, round_trip_ms=0)
    ana, bo, cy = world.enrol("ana", "bo", "cy")
    others = [it.name for it in world.nodes[1:]]
    world.order("drain", *others)
    ana.must("status")
    world.order("add", *others)
    bo.must("status")
    upgrade(world, ana, bo, cy)
    probe(world, 1, "last connected during a drain", ana, bo)


def a_link_from_before_the_upgrade(make):
    world = world_on(make, PREVIOUS, regions=NINE, shards=1, round_trip_ms=0)
    bo, cy = world.enrol("bo", "cy")
    invitation = json.loads(world.invite("ana", "--json", "--app", "https://app.invalid/").out)
    upgrade(world, bo, cy)
    ana = Phone(world, "ana")
    ana.must("enrol", invitation["link"], lines=invitation["passcode"] + "\n")
    probe(world, 4, "enrolled by an old link", ana, bo)


main(growth_that_finished_by_itself, upgrade_after_a_drain, a_link_from_before_the_upgrade)
