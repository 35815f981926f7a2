"""GA2, GA3: `devices revoke-this` exits with 4, later commands neither do it nor say why, and the device reads on."""
from common import *


def judge(label, ana, ben, group, answer):
    status = ana.run("status", plain=True, timeout=4)
    ben.say(group, "secret")
    reads = "secret" in ana.run("read", group, timeout=2).out
    is_told = "revok" in (answer.error + status.error + status.out)
    expect(label, "the device is revoked, or its user is told why not", not reads or is_told, f"reads on: {reads}; {answer}; status: {status}")


def queued(make, label, has_tablet):
    world = make(ONE).start()
    ana, ben = world.enrol("ana", "ben")
    group = gather(ana, "quay", ben)
    if has_tablet:
        new_phone(world, ana.must("devices", "link", "--no-wait")[0]["code"])
    judge(label, ana, ben, group, offline(ana, "devices", "revoke-this"))


def spent(make, label, messages):
    world = make(ONE, dict(archive=dict(person_mib_per_day=1))).start()
    ana, ben = world.enrol("ana", "ben")
    group = gather(ana, "quay", ben)
    any(ana.run("send", group, lines="x" * 100_000, timeout=2).code for _ in range(messages))
    judge(label, ana, ben, group, ana.run("devices", "revoke-this", plain=True, timeout=6))


def control_obstacle(make): queued(make, "control", False)
def obstacle(make): queued(make, "GA2 D56 D118", True)
def control_quota(make): spent(make, "control", 3)
def quota(make): spent(make, "GA3 D118", 20)


main(control_obstacle, obstacle, control_quota, quota)
