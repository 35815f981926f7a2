"""VR3: a restart adds by name somebody who had left and has since changed phones, and a member who saw her go sends to her."""
from zh_kit import *


def story(make, how, changes_phones):
    world, group, ana, ben, cy, fay = crew(make, "ana", "ben", "cy", "fay")
    how == "removed" and ana.must("policy", group, "--promote", "ben")
    connect(ben, ana), back_up(world)
    ben.must("remove", group, "fay") if how == "removed" else fay.must("leave", group)
    connect(cy, cy, fay)
    assert "fay" not in people(cy, group)
    lose_and_restore(world)
    how == "removed" and world.order("revoke", ben.device)
    if changes_phones:
        world.order("revoke", fay.device)
        fay = Phone(world, "fay2").enrol(invite(world, "fay", "--another-device"))
    new = restart(ana, group)
    connect(cy)
    sent = cy.run("send", "quay", "gate code", timeout=3)
    connect(fay), fay.run("accept", new)
    expect("P6, R145", "she reads nothing of cy, who saw her go", not all_texts(fay), f"{all_texts(fay)}; send: {sent.code} {sent.error[:70]}")


main(*(case(name + how, story, how, not name) for name in ("", "control_") for how in ("left", "removed")))
