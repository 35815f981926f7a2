#!/usr/bin/env python3
"""ZA6: machines are put back, program and all, from before an upgrade that was finished. `admin status` does not fail.

Set HAWSER_LAST. In the control the upgrade was not finished.
"""

from za_kit import OLD, THREE, enrol_with, expect, gather, image, is_told, main, old_world, put_back, upgrade, within


def story(make, label, finishes):
    world = old_world(make, THREE)
    ana, ben = enrol_with(OLD, world, "ana", "ben")
    group = gather(ana, "quay", ben)
    image(world), upgrade(world)
    if finishes:
        world.order("finish-upgrade")
    ana.say(group, "lost"), put_back(world)
    for node in world.nodes:
        node.hawser = OLD
    world.start()
    expect("D14", f"{label}the device is told", is_told(ana, group))
    expect("D14", f"{label}`admin status` fails", within(5, lambda: world.admin("status").code == 1))


def finished(make):
    story(make, "", True)


def control(make):
    story(make, "control: ", False)


main(finished, control)
