"""ZH6: a roster makes a twin with the removed people in it, on a phone that has replaced the clerk's lost one. Her other and next phones make none."""
from zh_kit import *


def story(make, how, where):
    world = make(["east"]).start()
    clerk, ben, mal = world.enrol("clerk", "ben", "mal")
    office, new = Office(world), clerk.command[0]
    office.write(dict(ben="quay", mal="quay"))
    if where == "tablet":
        phone = link(clerk, "tablet")
    assert office.apply(clerk, "--yes").code == 0
    group = clerk.must("show", "quay")[0]["group"]
    connect(ben, mal), clerk.must("policy", group, "--promote", "ben"), ben.must("accept", group), ben.must("remove", group, "mal")
    if where == "tablet":
        connect(phone, clerk, phone)
        assert phone.must("show", "quay")
    ben.must("rename", group, "quay 4") if how == "renamed" else ben.must("remove", group, "clerk")
    connect(clerk)
    if where == "next":
        phone = link(clerk, "next")
        connect(phone, clerk, phone), phone.must("devices", "revoke", clerk.device)
    if where == "replacement":
        phone = Phone(world, "replacement")
        phone.enrol(invite(world, "clerk", "--another-device"))
        connect(ben, phone), phone.must("devices", "revoke", clerk.device)
    answer = office.apply(clerk if where == "same" else phone, "--yes")
    twins = [it for it in mal.must("groups") + mal.must("requests") if it["group"] != group]
    expect("XW1, Q128", f"{how}, {where} device: no twin is made", not twins, f"exit {answer.code}, {answer.out[:80]}")


main(*(case(f"{how}_{where}", story, how, where) for how in ("renamed", "removed") for where in ("tablet", "next", "same", "replacement")))
