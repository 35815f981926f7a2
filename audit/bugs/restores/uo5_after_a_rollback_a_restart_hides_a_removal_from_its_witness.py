"""UO5: a group is rolled back, goes on, and is later restored and restarted. Whoever saw a lost leave or removal is not held."""
from za_kit import *
from zh_kit import all_texts, case, lose_and_restore, restart


def story(make, how, rotations):
    world, group, ana, ben, cy, eve = crew(make, ["east"], "ana", "ben", "cy", "eve")
    how == "removed" and ana.must("policy", group, "--promote", "cy")
    connect(ana, ben, cy), image(world), world.resume()
    eve.must("leave", group) if how == "left" else cy.must("remove", group, "eve")
    connect(cy, cy)
    put_back(world), world.start().order("resume", "--keep-invitations")
    for _ in range(rotations):
        ana.must("rotate", group)
    back_up(world), lose_and_restore(world)
    ana.run("restart", group, timeout=1), connect(cy)
    restart(ana, group), connect(cy)
    sent = cy.run("send", "quay", "gate code", timeout=3)
    expect("R145, P6", "eve reads nothing of cy, who saw her go", not all_texts(eve), f"{all_texts(eve)}; send: {sent.code} {sent.error[:60]}")


main(*(case("control_" * (not n) + how, story, how, n) for n in (3, 0) for how in ("left", "removed")))
