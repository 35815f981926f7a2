"""GC1: a trustee gives a stopped relay's votes to two processes, the second on an old disk.

Three relays. Only one disk is ever put back, from a copy that was made while its relay was stopped.
"""

import time
from kit import expect, main, note
from shared.clusters import log
from shared.commands import together
from shared.partitions import only, reboot_one, supervise, wired
from shared.remote import copy_disks, group_of, put_back, stop


def story(make, is_orderly, round_trip_ms):
    only()
    world, net = wired(make, 3, round_trip_ms=round_trip_ms)
    a, b, c = world.nodes
    ada, bob, eve = together(lambda it: world.enrol(it)[0], ["ada", "bob", "eve"])
    group = group_of(ada, "quay", bob, eve)
    ada.say(group, "before"), bob.texts(group)
    net.split([a, b])
    time.sleep(5)
    reboot = reboot_one(a)
    stop(a) if is_orderly else a.kill()
    reboot()
    copy_disks([a], "backup")
    note("left its votes:", "leaving this node's votes" in log(a))
    a.start()
    until = time.monotonic() + 8
    while "keeps its votes" not in log(a) and time.monotonic() < until:
        time.sleep(0.003)
    net.split([a, c]), only(a, c)
    sent = ada.run("send", group, "acknowledged", timeout=30)
    rotated = ada.run("rotate", group, timeout=10)
    note("on A and C:", sent.code, rotated.code)

    reboot = reboot_one(a)
    a.kill(), reboot()
    put_back([a], "backup")
    net.split([a, b]), only(a, b)
    a.start()
    again = bob.run("rotate", group, timeout=30)
    note("on A and B:", again.code, "; A took its votes", log(a).count("keeps its votes"), "times")
    net.split(), only()
    for _ in range(10):
        time.sleep(1), supervise(world)
    together(lambda it: it.read(group), [ada, bob])
    got = eve.texts(group)
    expect("P1", "an acknowledged message is read", sent.code != 0 or "acknowledged" in got, f"send exited with {sent.code}, read {got}")
    codes = [it.run("verify", group).out.strip()[:200] for it in (ada, bob)]
    expect("P3", "the group has one commit for each epoch", not ada.troubles(group), f"{codes} {ada.troubles(group)}")
    note(world.status())


def orderly_200(make):
    story(make, True, 200)


def orderly_80(make):
    story(make, True, 80)


def control_killed(make):
    story(make, False, 200)


main(orderly_200, orderly_80, control_killed)
