"""UO3: VR5's fix makes no link while the first group lacks a witness. So settings are lost, and the group can be doubled."""
from zh_kit import *


def story(make, lacking, has_new_backup):
    world, group, ana, ben, cy, eve = crew(make, "ana", "ben", "cy", "eve")
    ana.must("policy", group, "--promote", "cy" if lacking == "absent" else "ben")
    cy.must("disappear", group, "1h"), cy.must("send", group, "--once", "k", "keyed"), connect(ana), back_up(world)

    def lose():
        lose_and_restore(world)
        lacking == "revoked" and world.order("revoke", ben.device)

    lose()
    new = restart(ana, group)
    if has_new_backup:
        (world.folder / "backup").unlink(), back_up(world)
    lose()
    new = restart(ana, new)
    connect(cy, cy, ana, cy, ana, cy), cy.run("accept", new)
    cy.must("send", new, "secret"), cy.must("send", new, "--once", "k", "keyed")
    got = [(it["text"], it["lifetime_s"]) for it in ana.read(new) if it.get("text")]
    expect("D59", "his message disappears, and the keyed one is not sent again", got == [("secret", 3600)], got)
    if lacking == "absent":
        ana.must("remove", new, "eve"), connect(cy)
        note("he is told:", cy.run("read", group, plain=True).error[-160:])
        again = restart(cy, group)
        sent = cy.run("send", again, "gate code", timeout=3)
        live = [it["name"] for it in ana.must("groups") if it["status"] == "member"]
        expect("R141", "there is one group", live == ["quay"], live)
        expect("R142, P6", "eve, whose removal both admins have read, reads no more", "gate code" not in all_texts(eve), f"send: {sent.code}")


main(*(case(("control_" if new else "") + it, story, it, new) for new in (False, True) for it in ("absent", "revoked")))
