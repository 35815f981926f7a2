"""ZH1: a message that is held from somebody whom a restart brought back goes out, to her, as soon as any removal is queued."""
from zh_kit import *


def brought_back(make, whom):
    world, group, ana, ben, cy, dan, eve = crew(make, "ana", "ben", "cy", "dan", "eve")
    ana.must("policy", group, "--promote", "ben"), connect(ben, cy, ana), back_up(world)
    ben.must("remove", group, "eve"), connect(cy)
    lose_and_restore(world), world.order("revoke", ben.device)
    new = restart(ana, group)
    connect(cy)
    held = cy.run("send", "quay", "gate code", timeout=2)
    assert held.code == 4 and "Nothing is sent until they are removed" in held.error, held
    ana.must("policy", new, "--promote", "cy"), cy.run("status", timeout=2)
    if whom == "by ana":
        ana.must("remove", new, "eve")
    else:
        note(cy.run("remove", "quay", whom))
    cy.run("status", timeout=2)
    expect("R145, P6", f"after the removal ({whom}), eve has not read the held message", not all_texts(eve), all_texts(eve))


def heir(make, removes):
    world, group, ana, ben, cy, dan = crew(make, "ana", "ben", "cy", "dan")
    ana.must("policy", group, "--remove", "anyone"), connect(ben, cy, dan)
    back_up(world), lose_and_restore(world), world.order("revoke", ana.device), connect(cy, dan)
    new = restart(ben, group)
    connect(cy)
    assert cy.run("send", new, "gate code", timeout=2).code == 4
    removes and cy.run("remove", new, "dan"), cy.run("status", timeout=2)
    expect("XO3", "an heir whom cy has not confirmed reads nothing of hers", not all_texts(ben), all_texts(ben))


main(case("eve", brought_back, "eve"), case("dan", brought_back, "dan"), case("control", brought_back, "by ana"),
     case("heir", heir, True), case("heir_control", heir, False))
