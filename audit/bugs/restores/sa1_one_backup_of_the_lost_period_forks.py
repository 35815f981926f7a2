"""SA1: after a rollback, one relay whose disk dates from the lost period forks the log, and nothing notices."""

from common import *


def prepare(make):
    world = world_on(make)
    ana, ben, cleo, stolen = world.enrol("ana", "ben", "cleo", "stolen")
    dara, emil = world.enrol("dara", "emil", region="south")
    # The group's shard is led from the south.
    group = group_of(emil, "quay", ana, ben, cleo, dara)
    copy_disks(world.nodes, "monday")
    world.start().order("wait")
    return world, group


def play(make, backup, what):
    world, group = prepare(make)
    ana, ben, cleo, stolen, dara, emil = world.phones
    for n in range(3):
        ana.say(group, f"lost {n}")
    copy_disks(world.nodes, "tuesday")

    # Every relay goes back to Monday, and the operator acknowledges that.
    put_back(world.nodes, "monday")
    world.start().order("wait")
    ana.must("status")
    within(10, lambda: world.admin("status").code == 1)
    world.order("acknowledge-rollback")
    sent = [f"new {n}" for n in range(12)]
    records = [ben.say(group, text)[0]["record"] for text in sent]
    world.order("wait")

    # Later, one relay of three is put back from a backup.
    south = world.nodes[2]
    put_back([south], backup)
    south.start()
    note("admin wait:", world.admin("wait", limit=30))
    within(20, lambda: "3 in their home region" in world.status())
    note(world.status())

    answer = emil.run("send", group, "last", timeout=8)
    note("emil sends:", answer)
    if answer.code == 0:
        sent.append("last")
        record = answer.lines[0]["record"]
        expect("Q8, D104", f"{what}: no record's number is acknowledged twice", record not in records, f"{record} after {records}")
    for phone in cleo, dara:
        read = phone.texts(group, timeout=5)
        detail = f"at {phone.run('status').lines[0]['relay']}: {read} {[it.get('reason') for it in phone.troubles(group)]}"
        expect("Q25, P9", f"{what}: {phone.name} reads just what has been acknowledged since the rollback", read == sent, detail)
    note("admin status exits with", world.admin("status").code)


def lost_period(make):
    play(make, "tuesday", "a backup of the lost period")


def control(make):
    play(make, "monday", "control, an earlier backup")


main(lost_period, control)
