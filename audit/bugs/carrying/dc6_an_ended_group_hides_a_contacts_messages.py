"""DC6: once any accepted group has ended, a person with two devices stays unseen in a group that she declined."""

import time

from common import THREE, expect, link, listed, main


def attempt(make, ending):
    world = make(THREE).start()
    ana, ben, sam, zed = world.enrol("ana", "ben", "sam", "zed")
    devices = ana, link(ana, "laptop")
    friends, old = ben.create("friends", ana), zed.create("old", ana)
    for it in devices:
        it.must("accept", friends), it.must("accept", old)
    if ending == "was removed from":
        zed.must("remove", old, "ana")
    for it in devices:
        it.must(*["leave", old] if ending == "left" else ["status"])
    ben.must("accept", crew := sam.create("crew", ben))
    ben.online(), zed.online()

    def settle():
        for it in devices * 2:
            it.must("status"), time.sleep(1)

    sam.must("add", crew, "ana"), ana.must("decline", crew), settle()
    sam.must("add", crew, "ana"), settle()
    name = f"she once {ending} another group" if ending else "control"
    expect("D42", f"{name}: the stranger's repeat is turned away", "ana" not in ben.members(crew), ben.members(crew))
    added = ben.must("add", crew, "ana")
    ben.say(crew, "shift at six"), settle()
    found = [it.texts(crew) for it in devices]
    expect("D42", f"{name}: her contact adds her, and she gets his message", found == [["shift at six"]] * 2, (added, found, listed(ana)))


def declined(make):
    for ending in None, "was removed from", "left":
        attempt(make, ending)


main(declined)
