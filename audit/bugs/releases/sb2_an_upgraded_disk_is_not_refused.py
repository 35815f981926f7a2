"""SB2: relays of 414cbc76 open, and write to, disks on which this release has run."""

import os
from kit import call, expect, main
from shared.remote import NEW, OLD, PREVIOUS, group_of, stop, use, world_on


def story(make, old, what):
    world = world_on(make, old, shards=2, round_trip_ms=0)
    ana, ben = world.enrol("ana", "ben")
    group = group_of(ana, "quay", ben)
    stop(*world.nodes)
    use(world, NEW, world.nodes, world.phones)
    world.start().order("wait")
    ana.say(group, "under the new release")
    stop(*world.nodes)
    use(world, old, world.nodes)
    check = call([old, "relay", "--check", "--config", world.nodes[0].folder / "relay.toml"], os.environ)
    for node in world.nodes:
        node.start()
    answer = ana.run("send", group, "under the old one", timeout=10)
    codes = [it.process.poll() for it in world.nodes]
    for node in world.nodes:
        node.kill()
    expect("D120", f"{what} refuses the upgraded disks", codes == [1] * 3, f"--check exits with {check.code}, the relays with {codes}, a send with {answer.code}")


def previous(make):
    story(make, PREVIOUS, "414cbc76")


def control(make):
    story(make, OLD, "control, 0.1.0")


main(previous, control)
