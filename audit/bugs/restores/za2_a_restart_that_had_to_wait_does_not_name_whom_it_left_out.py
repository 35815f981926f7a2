#!/usr/bin/env python3
"""ZA2: XO5 remains whenever the restart had to wait for another admin's device, as it does in any group with two."""

from za_kit import back_up, connect, crew, expect, lose_every_disk, main, people, restore


def story(make, label, has_to_wait):
    world, group, ana, ben, cyril = crew(make, ["east"], "ana", "ben", "cyril")
    ana.must("policy", group, "--promote", "ben"), connect(ben), back_up(world)
    world.enrol("dorota"), ana.must("add", group, "dorota")
    lose_every_disk(world), world.start(), restore(world)
    answers = [ana.run("restart", group, plain=True, timeout=4)] if has_to_wait else []
    connect(ben)
    answers.append(ana.run("restart", group, plain=True))
    assert people(ana, "quay") == ["ana", "ben", "cyril"]
    said = "".join(it.out + it.error for it in answers) + ana.run("read", "quay", "--all", plain=True).out
    expect("R144", f"{label}`restart` or the timeline names dorota, who was left out", "dorota" in said, answers[-1])
    expect("ops, Backups", f"{label}`restart` exits with 10", answers[-1].code == 10, [it.code for it in answers])


def waits(make):
    story(make, "", True)


def control(make):
    story(make, "control, ben connected first: ", False)


main(waits, control)
