"""GC2: a relay that was cut off while the list grew starts cold with two restored ones, and no operator is asked.

The list has room to grow at once, and the restored relays have today's federation.toml. The two are a minority of the list, and the others keep running.
"""

import time
from kit import THREE, expect, main, note
from shared.commands import together
from shared.partitions import only, reboot_one, supervise, wired
from shared.remote import group_of, put_back, snapshot, start


def story(make, founders, added, is_restored=True):
    only()
    world, net = wired(make, founders, added, settings=dict(cluster=dict(planned_nodes=9)))
    a, b, c = world.nodes[:3]
    ada, bob, eve = together(lambda it: world.enrol(it)[0], ["ada", "bob", "eve"])
    group = group_of(ada, "quay", bob, eve)
    ada.say(group, "before"), bob.texts(group)
    snapshot([b, c], "backup")
    # Every shard is written after the backup, so that the relay which is cut off has the best of the three logs.
    together(lambda it: group_of(world.enrol(f"of-{it}", region=it)[0], it, eve), THREE)
    new = world.grow()
    net.split(world.nodes[1:]), only(*world.nodes[1:])
    time.sleep(3)
    note("add:", world.admin("add", *(it.name for it in new), limit=60))
    sent = ada.run("send", group, "acknowledged", timeout=30)
    rotated = ada.run("rotate", group, timeout=10)
    note("on the new list:", sent.code, rotated.code, world.status())

    for node in b, c:
        reboot = reboot_one(node)
        node.kill(), reboot()
    if is_restored:
        put_back([b, c], "backup")
    net.split([a, b, c], world.nodes[3:]), only(a, b, c)
    start(b, c)
    again = bob.run("rotate", group, timeout=30)
    second = bob.run("send", group, "on the other side", timeout=5)
    note("on the three:", again.code, second.code)
    expect("P3", "the epoch gets no second commit", not (rotated.code == again.code == 0 and "acknowledged" not in bob.texts(group, 5)), [it.run("verify", group, timeout=2).out.strip()[:200] for it in (ada, bob)])
    net.split(), only()
    for _ in range(15):
        time.sleep(1), supervise(world)
    bob.read(group)
    got = eve.texts(group)
    expect("P1", "both messages are read", {"acknowledged", "on the other side"} <= set(got), f"sends exited with {sent.code} and {second.code}, read {got}")
    note(world.status(), "set aside:", [it.name for it in world.nodes if (it.data / "log/damaged").exists()])


def four_to_seven(make):
    story(make, 4, 3)


def four_to_five(make):
    story(make, 4, 1)


def three_to_five(make):
    story(make, 3, 2)


def control_only_rebooted(make):
    story(make, 4, 3, False)


main(four_to_seven, four_to_five, three_to_five, control_only_rebooted)
