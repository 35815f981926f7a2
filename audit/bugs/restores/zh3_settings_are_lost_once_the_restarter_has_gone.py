"""ZH3: somebody who is added again after a restart loses `disappear` and `--once` keys if the restarter's device has gone by then."""
from zh_kit import *


def story(make, how):
    world, group, ana, ben, cy = crew(make, "ana", "ben", "cy")
    ana.must("policy", group, "--promote", "ben"), connect(ben, cy)
    cy.must("disappear", group, "1h"), cy.must("send", group, "--once", "k", "keyed")
    ana.must("remove", group, "cy"), connect(cy, ben)
    back_up(world), lose_and_restore(world), connect(ben)
    new = restart(ana, group)
    connect(ben)
    if how == "leaves":
        ana.must("leave", new)
    elif how == "changes_phones":
        phone = link(ana, "ana2")
        connect(phone), phone.must("devices", "revoke", ana.device), connect(phone)
    connect(ben, ben), ben.must("add", new, "cy"), cy.must("accept", new), connect(cy)
    cy.must("send", new, "secret"), cy.must("send", new, "--once", "k", "keyed")
    got = [(it["text"], it["lifetime_s"]) for it in ben.read(new) if it.get("text")]
    expect("ZC6, D59", "his message disappears, and the keyed one is not sent again", got == [("secret", 3600)], got)
    expect("R147", "the name picks the new group", (answer := cy.run("send", "quay", "x")).code == 0, answer.error or answer.out[:90])


main(*(case(it, story, it) for it in ("leaves", "changes_phones", "control")))
