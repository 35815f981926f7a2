"""HD4 (P12, D2; N436 still shows): while one relay is cut off from devices only, the full ones evict nobody, and a sender is shut out."""

import time

from kit import expect, main
from shared.commands import together
from shared.partitions import only
from shared.remote import world_on


def story(make, is_dead):
    only()
    world = world_on(make, shards=1, round_trip_ms=80, settings=dict(limits=dict(connections=4)))
    ana, *crowd = together(lambda n: world.enrol(f"p{n}")[0], range(10), 3)
    group = ana.create("quay")
    for it in crowd:
        it.online()
    time.sleep(5)
    only(*world.nodes[:2])
    if is_dead:
        world.nodes[2].kill()
    together(lambda it: it.run("groups", timeout=5), crowd, 9)
    time.sleep(30)
    answer = ana.run("send", group, "hello", timeout=130)
    what = "control: south is dead" if is_dead else "devices cannot reach south"
    expect("P12, D2", f"{what}, the others are full of idle devices, and a message is sent", answer.code == 0, answer)


def cut_from_devices(make):
    story(make, False)


def control(make):
    story(make, True)


main(cut_from_devices, control)
