"""EE5: DE1 remains if she was added to the true group, too, after her old phone last connected."""

import time

from kit import THREE, Phone, expect, main
from shared.people import invite


def both_new(make):
    world = make(THREE).start()
    for n, case in enumerate(["a recovered phone", "the same again", "control, her old phone saw the true group"]):
        boss, ana, mal = world.enrol(f"boss{n}", f"ana{n}", f"mal{n}")
        boss.create("Night crew", ana), n == 2 and ana.must("status")
        other = mal.create("Night crew", ana)
        mal.online()
        new = Phone(world, f"new{n}").enrol(invite(world, ana.name, "--recovery"))
        time.sleep(4), new.must("groups")
        answer = new.run("send", "Night crew", "secret")
        expect("D64", f"{case}: the stranger does not get the message", "secret" not in mal.texts(other), answer)


main(both_new)
