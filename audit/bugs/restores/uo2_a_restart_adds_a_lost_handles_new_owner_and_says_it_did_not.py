"""UO2: a restart adds by name whoever now has the handle of an awaited person whose account the restore lost."""
from zh_kit import *


def story(make, is_lost, has_second_admin):
    world, group, ana, ben = crew(make, "ana", "ben")
    has_second_admin and ana.must("policy", group, "--promote", "ben")
    is_lost and back_up(world)
    code = invite(world, "zoe")
    ana.must("add", group, "zoe"), connect(ben)
    is_lost or back_up(world)
    lose_and_restore(world)
    zoe = Phone(world, "zoe").enrol(invite(world, "zoe") if is_lost else code)
    if has_second_admin:
        ana.run("restart", group, timeout=1), connect(ben)
    answer = ana.run("restart", group, plain=True)
    ana.must("send", "quay", "first")
    expect("R144", "whom it says it left out reads nothing", "without zoe" not in answer.error or not all_texts(zoe), f"{answer.code} {answer.error[-80:]}; she read {all_texts(zoe)}")
    added = ana.run("add", "quay", "zoe")
    note("the admin adds her, as the guide says:", added.code)
    sent = ben.run("send", "quay", "second", timeout=3)
    expect("R145", "ben, who saw nobody go, can send", sent.code == 0, sent.error[:90])
    ana.must("send", "quay", "third")
    expect("P14, R144", "she stays, and reads on", "zoe" in people(ana, "quay") and "third" in all_texts(zoe), f"{people(ana, 'quay')} {all_texts(zoe)}")


main(*(case(("lost" if lost else "control") + "_two_admins" * two, story, lost, two) for lost in (True, False) for two in (False, True)))
