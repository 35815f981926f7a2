"""HE1: `invite` dates by a cluster's time that is ahead, so after a restore a revoked phone enrols again."""

from common import *


def story(make, label, wrong):
    world = small(make)
    ana, eve = world.enrol("ana", "eve")
    time.sleep(1), snapshot(world.nodes, "backup")
    for node in world.nodes[:wrong]:
        node.clock.set(1)
    time.sleep(3)
    for node in world.nodes:
        node.clock.set(0)
    time.sleep(3)
    # Every clock is right from here on, and the operator's always was.
    stolen = Phone(world, "stolen").enrol(invite(world, "eve", "--another-device"))
    world.order("revoke", stolen.device)
    expect("D37", "control: the revoked phone is refused", stolen.run("status").code != 0)
    power_cut(world), put_back(world.nodes, "backup"), start(*world.nodes)
    note(world.order("resume", "--cancel-invitations").strip())
    note("step 2 of the guide:", world.admin("revoke", stolen.device))
    answer = stolen.run("status")
    expect("D126", f"{label}it is refused after the restore", answer.code == 3, answer)
    group = ana.must("create", "quay", "eve")[0]["group"]
    ana.say(group, "the gate code is 7291")
    read = stolen.texts(group, 10)
    expect("D37", f"{label}it reads nothing", not read, read)


main(case("ahead", story, "", 2), case("control", story, "control, no clock was wrong: ", 0))
