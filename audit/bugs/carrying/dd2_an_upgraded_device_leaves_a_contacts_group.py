"""DD2: a laptop that left a group under an earlier release takes its members for strangers. Needs HAWSER_PREVIOUS and HAWSER_OLD."""

import time

from kit import expect, main
from shared.people import link
from shared.remote import NEW, OLD, PREVIOUS, stop, use, world_on


def play(make, release):
    world = world_on(make, release, round_trip_ms=0, shards=4)
    ben, sam = world.enrol("ben", "sam")
    cases = {"ana": "she left before the upgrade, and the laptop is first", "eve": "the same, with both online", "dot": "control, she left after it"}
    people = [(it, link(it, f"{it.name}-laptop")) for it in world.enrol(*cases)]
    friends = ben.create("friends", *(it for it, _ in people))
    for phone, laptop in people:
        phone.must("accept", friends), laptop.must("accept", friends)
    for _, laptop in people[:2]:
        laptop.must("leave", friends), ben.say(friends, "bye"), laptop.must("status")
    stop(*world.nodes), use(world, NEW, world.nodes, world.phones), world.start()
    ben.online(), people[2][1].must("leave", friends)
    for phone, laptop in people:

        def settle():
            for it in (laptop, phone) * 2:
                it.must("status"), time.sleep(0.4)

        settle()
        ben.must("accept", crew := sam.create(f"crew {phone.name}", ben))
        sam.must("add", crew, phone.name), phone.must("decline", crew), settle()
        assert phone.name in ben.members(friends) and phone.name not in ben.members(crew)
        if phone.name == "eve":
            phone.online(), laptop.online(), time.sleep(1)
        ben.must("add", crew, phone.name), ben.say(crew, "shift at six"), settle()
        found = {it.name: it.texts(crew) for it in (phone, laptop)}
        holds = all(it == ["shift at six"] for it in found.values())
        expect("P9", f"{cases[phone.name]}: both devices get her contact's message", holds, (found, ben.members(crew)))


def previous(make):
    play(make, PREVIOUS)


def old(make):
    play(make, OLD)


main(previous, old)
