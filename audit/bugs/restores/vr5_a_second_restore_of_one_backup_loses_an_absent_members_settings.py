"""VR5: a member who was away while one backup was restored twice loses `disappear` and `--once` keys, and has two groups of one name."""
from zh_kit import *


def story(make, has_new_backup):
    world, group, ana, ben, cy = crew(make, "ana", "ben", "cy")
    cy.must("disappear", group, "1h"), cy.must("send", group, "--once", "k", "keyed"), connect(ana)
    back_up(world), lose_and_restore(world), restart(ana, group), connect(ben)
    if has_new_backup:
        (world.folder / "backup").unlink(), back_up(world)
    lose_and_restore(world)
    new = restart(ana, "quay")
    connect(ben, cy, ana, ben, cy), cy.run("accept", new)
    cy.must("send", new, "secret"), cy.must("send", new, "--once", "k", "keyed")
    got = [(it["text"], it["lifetime_s"]) for it in ana.read(new) if it.get("text")]
    expect("ZC6, D59", "his message disappears, and the keyed one is not sent again", got == [("secret", 3600)], got)
    expect("R147", "the name picks the new group", (answer := cy.run("send", "quay", "x")).code == 0, answer.error[:90])


main(case("same_backup", story, False), case("control", story, True))
