#!/usr/bin/env python3
"""History that was stored before, during and after an upgrade from 598afa08 is read whole by devices of both releases.

From `finish-upgrade` on, messages are forwarded, logged and stored in other forms. Set HAWSER_LAST.
"""

import time

from restores.za_kit import NEW, OLD, THREE, enrol_with, expect, gather, main, old_world, upgrade
from shared.clusters import HURRIED


def story(make):
    world = old_world(make, THREE, **HURRIED)
    writers = [*enrol_with(OLD, world, "oli"), *enrol_with(NEW, world, "ana")]
    readers = [*enrol_with(OLD, world, "ola", "otto"), *enrol_with(NEW, world, "ben", "bea")]
    group, said = gather(writers[0], "quay", writers[1], *readers), []

    def talk(when):
        for writer in writers:
            texts = [f"{when} {writer.name} {n} {'x' * 7 * n}." for n in range(60)]
            writer.say(group, *texts), writer.must("rotate", group), said.extend(texts)
        expect("P3", f"{when}: those who keep up have it all", all(it.texts(group) == said for it in readers[::2]))

    talk("before")
    for node in world.nodes:
        upgrade(world, [node]), talk(f"{node.name} is upgraded")
    node.kill()
    node.hawser = OLD
    world.start().order("wait"), talk("one is rolled back")
    upgrade(world, [node]), world.order("finish-upgrade"), talk("the upgrade is finished")
    upgrade(world), talk("each has replayed its log")
    world.wipe(node), world.start().order("wait"), talk("one has lost its disk")
    time.sleep(5)
    upgrade(world)
    for reader in readers[1::2]:
        expect("P3", f"{reader.name}, who was away, reads it all", reader.texts(group, 60) == said and not reader.troubles(group))


main(story)
