"""VR1: a member who is added to a restarted group by hand takes everybody new for somebody who had gone, and removes them."""
from zh_kit import *


def story(make, remove, is_zoe_first):
    world, group, ana, ben = crew(make, "ana", "ben")
    cy, zoe = world.enrol("cy", "zoe")
    ana.must("policy", group, "--add", "anyone", "--remove", remove), connect(ben, ana), back_up(world)
    ben.must("add", group, "cy"), cy.must("accept", group)  # Ana's phone is off, so the restart lacks Cy.
    lose_and_restore(world), connect(ben, cy)
    new = restart(ana, group)
    for it in (zoe, cy) if is_zoe_first else (cy, zoe):
        ana.must("add", new, it.name)
    zoe.must("accept", new), connect(cy), cy.run("accept", new)
    sent = cy.run("send", new, "hello", timeout=4)
    expect("P9, P14", "zoe, whom nobody removed, is still a member", "zoe" in people(ana, new), cy.run("read", new, "--all", plain=True).out.split("\n"))
    expect("D55", "cy is not told that zoe had gone, and his message goes", sent.code == 0, sent.error[:150])


main(case("anyone_removes", story, "anyone", True), case("admins_remove", story, "admins", True), case("control", story, "anyone", False))
