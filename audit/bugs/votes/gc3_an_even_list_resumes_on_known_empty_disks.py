"""GC3: four relays go on without the only one that has an acknowledged message, though they know two disks to be empty."""

import signal
import time
from kit import expect, main, note
from shared.commands import together
from shared.partitions import only, reboot_one, supervise, wired
from shared.remote import group_of, start


def story(make, emptied, is_paused=False):
    only()
    world, net = wired(make, 4)
    a, b, c, d = world.nodes
    ada, bob, eve = together(lambda it: world.enrol(it)[0], ["ada", "bob", "eve"])
    group = group_of(ada, "quay", bob, eve)
    ada.say(group, "before"), bob.texts(group)
    net.split([b, c, d]), only(b, c, d)
    ada.say(group, "acknowledged"), ada.must("rotate", group)
    d.process.send_signal(signal.SIGSTOP)
    for node in (b, c) if is_paused else (b, c, d):
        reboot = reboot_one(node)
        node.kill(), reboot()
    for node in [b, c][:emptied]:
        world.wipe(node)
    net.split(), only()
    start(b, c)
    again = bob.run("rotate", group, timeout=30)
    note("without the fourth:", again.code, world.status())
    d.mend()
    note("resume:", world.admin("resume", "--keep-invitations", limit=60))
    for _ in range(15):
        time.sleep(1), supervise(world)
    got = eve.texts(group)
    expect("P1", "the acknowledged message is read", "acknowledged" in got, got)
    expect("P3", "the group has not forked", not ada.troubles(group), ada.troubles(group))
    note(world.status(), "set aside:", [it.name for it in world.nodes if (it.data / "log/damaged").exists()])


def two_emptied(make):
    story(make, 2)


def two_emptied_and_one_paused(make):
    story(make, 2, True)


def control_one_emptied(make):
    story(make, 1)


main(two_emptied, two_emptied_and_one_paused, control_one_emptied)
