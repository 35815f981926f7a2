#!/usr/bin/env python3
"""ZA5: XO9 remains for a group that the backup lacks, on a device whose stamp has no tag.

Such a device has read nothing since it entered, and either it or its relay was 598afa08 then. Set HAWSER_LAST.
"""

from za_kit import OLD, back_up, cluster, enrol_with, expect, gather, is_told, lose_every_disk, main, restore


def story(make, label, slow_s):
    world = cluster(make, ["east"], 1).start()
    (ana,), (oli,) = world.enrol("ana"), enrol_with(OLD, world, "oli")
    back_up(world)
    group = gather(ana, "young", oli)
    lose_every_disk(world), world.nodes[0].clock.set(-slow_s / 86400), world.start()
    assert restore(world).code == 0
    world.skip_to(0.02, rest=1)
    expect("R140", f"{label}the group is frozen", is_told(oli, group), oli.run("groups", plain=True))
    oli.run("send", group, "queued", timeout=3), ana.must("restart", group)
    said = [it for it in oli.run("read", group, "--all", plain=True).out.splitlines() if "queued" in it]
    expect("R146", f"{label}what was queued there fails as not sent", "Not sent" in str(said), said)


def slow(make):
    story(make, "", 300)


def control(make):
    story(make, "control, the clock is right: ", 0)


main(slow, control)
