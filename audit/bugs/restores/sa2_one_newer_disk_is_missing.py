"""SA2: after a rollback, the newer disks are put back on two relays of three."""

from common import *


def play(make, restarts, third, what):
    world = world_on(make)
    ana, ben = world.enrol("ana", "ben")
    (cleo,) = world.enrol("cleo", region="south")
    group = group_of(ana, "quay", ben, cleo)
    copy_disks(world.nodes, "backup")
    world.start().order("wait")
    sent = [f"newer {n}" for n in range(5)]
    for text in sent:
        ana.say(group, text)
    copy_disks(world.nodes, "newer")
    put_back(world.nodes, "backup")
    for _ in range(1 + restarts):
        world.start()
        ana.must("status")
        stop(*world.nodes)

    put_back(world.nodes[:2], "newer")
    if third == "emptied":
        world.wipe(world.nodes[2])
    for node in world.nodes:
        node.start()
    within(30, lambda: all(node.process.poll() is not None or node.ready() for node in world.nodes))
    note(world.status())
    answer = ana.run("send", group, "last", timeout=8)
    expect("D15, P2", f"{what}: the stopped group resumes", answer.code == 0, answer)
    for phone in ben, cleo:
        read = phone.texts(group, timeout=5)
        expect("Q25, P9", f"{what}: {phone.name} reads what the newer disks hold", read[:5] == sent, read)


def at_once(make):
    play(make, 0, "kept", "the third keeps its restored disk")


def after_restarts(make):
    play(make, 2, "kept", "the same, after two restarts of the restored cluster")


def control(make):
    play(make, 2, "emptied", "control, the third is emptied")


main(at_once, after_restarts, control)
