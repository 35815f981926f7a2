"""R21 on an even list: the relays that kept their votes meet every majority, and the cluster still stops."""

from common import *


def story(make, is_rebooted, what):
    world = world_on(make, regions=THREE * 2, shards=1, round_trip_ms=0)
    ana, ben = world.enrol("ana", "ben")
    group = group_of(ana, "quay", ben)
    for node in world.nodes[4:]:
        node.kill()
    ana.say(group, "on four of six")
    stop(world.nodes[3])
    if is_rebooted:
        reboot()
    world.nodes[3].start()
    answer = ana.run("send", group, "after", timeout=25)
    expect("R21", f"two of six are down, and {what}: a send is saved", answer.code == 0, answer.code and world.status())


def rebooted(make):
    story(make, True, "a third is rebooted")


def control(make):
    story(make, False, "control, a third's process is restarted")


main(rebooted, control)
