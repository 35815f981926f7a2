"""UO4: somebody who enrols or changes phones between the restore and the restart is taken for a removed device."""
from zh_kit import *


def story(make, who, enrols, has_second_admin):
    world, group, ana, ben, eve = crew(make, "ana", "ben", "eve")
    has_second_admin and ana.must("policy", group, "--promote", "ben")
    name = "zoe" if who == "awaited" else "eve"
    if who == "awaited":
        code = invite(world, "zoe")
        ana.must("add", group, "zoe")
    connect(ben, ana), back_up(world), lose_and_restore(world)
    if who == "new_phone":
        world.order("revoke", eve.device)
        code = invite(world, "eve", "--another-device")
    phone = Phone(world, "phone")
    enrols == "before" and phone.enrol(code)
    if has_second_admin:
        ana.run("restart", group, timeout=1), connect(ben)
    answer = ana.run("restart", group)
    enrols == "after" and phone.enrol(code)
    ana.must("send", "quay", "first")
    sent = ben.run("send", "quay", "second", timeout=3)
    ana.must("send", "quay", "third")
    expect("R145", "ben, who saw nobody go, can send", sent.code == 0, sent.error[:130])
    got = all_texts(phone)
    expect("R141, R3", f"{name} keeps her place, and reads on", name in people(ana, "quay") and "third" in got, f"restart: {answer.code}; {people(ana, 'quay')}; {got}")


main(*(case("control_" * (when == "after") + who + "_two_admins" * two, story, who, when, two)
       for when in ("before", "after") for who in ("awaited", "new_phone") for two in (False, True)))
