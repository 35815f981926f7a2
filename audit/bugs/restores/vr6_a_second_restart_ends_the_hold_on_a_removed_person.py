"""VR6: a member who holds his messages from somebody whom a restart brought back sends to her after the next restart."""
from zh_kit import *


def story(make, is_twice):
    world, group, ana, ben, cy, eve = crew(make, "ana", "ben", "cy", "eve")
    ana.must("policy", group, "--promote", "ben"), connect(ben, cy, ana), back_up(world)
    ben.must("remove", group, "eve"), connect(cy)
    lose_and_restore(world), world.order("revoke", ben.device)
    new = restart(ana, group)
    connect(cy)
    assert "eve was no longer in this group" in cy.run("send", "quay", "one", timeout=2).error
    if is_twice:
        (world.folder / "backup").unlink(), back_up(world), lose_and_restore(world), restart(ana, new), connect(cy)
    sent = cy.run("send", "quay", "gate code", timeout=3)
    expect("R145, P6", "eve reads nothing of cy, who has confirmed nothing", not all_texts(eve), f"{all_texts(eve)}; send: {sent.code}")


main(case("twice", story, True), case("control", story, False))
