"""WO1: on a cluster that has had a power cut, a 0.2.0 phone's first direct message fails if it was written offline, and the other person has written meanwhile."""

import os
from pathlib import Path

from kit import THREE, Phone, expect, main, offline
from shared.people import gather, invite
from xd_kit import settle


def story(make, has_had_power_cut):
    world = make(THREE).start()
    ana = Phone(world, "ana")
    ana.command[0] = Path(os.environ["HAWSER_LAST"]) / "hawser"
    ana.enrol(invite(world, "ana"))
    (ben,) = world.enrol("ben")
    gather(ana, "quay", ben)
    if has_had_power_cut:
        for node in world.nodes:
            node.kill()
        world.start().resume()
    settle(ana, ben)
    assert offline(ana, "send", "--no-wait", "@ben", "from the hold").code in (0, 4)
    ben.run("send", "@ana", "from the quay")
    told = ana.run("status").error
    settle(ben, ana)
    label = "" if has_had_power_cut else "control, with no power cut: "
    expect("WO1", f"{label}the queued message arrives", ben.texts("@ana") == ["from the hold"], told)


def old_phone(make):
    story(make, True)


def control(make):
    story(make, False)


main(control, old_phone)
