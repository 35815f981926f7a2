"""VE3: `send NAME` still posts in a stranger's request while the device knows of a group whose name it lacks."""

import shutil
import time

from kit import THREE, Phone, expect, main
from shared.links import Link
from shared.people import gather, invite


def check(case, ana, mal, other):
    answer = ana.run("send", "Night crew", "secret")
    expect("D64", f"{case}: the stranger does not get the message", "secret" not in mal.texts(other), answer)


def new_phone(make):
    world = make(THREE).start()
    for n, (case, option) in enumerate([("a recovered phone", "--recovery"), ("another device", "--another-device"), ("control, a member is online", "--recovery")]):
        boss, ana, mal = world.enrol(f"boss{n}", f"ana{n}", f"mal{n}")
        gather(boss, "Night crew", ana)
        other = mal.create("Night crew", ana)
        ana.must("status"), mal.online(), n == 2 and boss.online()
        check("control, her old phone", ana, mal, other)
        new = Phone(world, f"new{n}").enrol(invite(world, ana.name, option))
        time.sleep(4), check(case, new, mal, other)


def paused(make):
    world = make(THREE).start()
    for n, case in enumerate(["the true group is a paused request", "the same again", "control, it is not paused"]):
        boss, ana, mal = world.enrol(f"boss{n}", f"ana{n}", f"mal{n}")
        for quay in range(7 if n == 2 else 8):
            boss.create(f"Quay {quay}", ana)
        ana.must("status"), boss.create("Night crew", ana)
        check(case, ana, mal, mal.create("Night crew", ana))


def restored(make):
    world = make(THREE).start()
    for n, case in enumerate(["the true group is a request, renamed since the backup", "the same again", "control, not restored"]):
        boss, ana, mal = world.enrol(f"boss{n}", f"ana{n}", f"mal{n}")
        group = boss.create("Quay 4", ana)
        ana.must("status"), shutil.copytree(ana.home, f"{ana.home}.backup")
        ana.must("rotate", group), boss.must("rename", group, "Night crew")
        if n < 2:
            shutil.rmtree(ana.home), shutil.copytree(f"{ana.home}.backup", ana.home)
        Link(ana, 80), check(case, ana, mal, mal.create("Night crew", ana))


main(new_phone, paused, restored)
