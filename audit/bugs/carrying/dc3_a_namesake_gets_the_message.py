"""DC3: while a device lacks its own group's new name, a stranger's request of that name gets what is meant for the group."""

import shutil

from common import THREE, Link, expect, main


def set_up(world, n):
    boss, ana, mal = world.enrol(f"boss{n}", f"ana{n}", f"mal{n}")
    ana.must("accept", group := boss.create("Night crew", ana))
    fake = mal.create("Night crew", ana)
    ana.must("status")
    return boss, ana, mal, group, fake


def check(name, ana, mal, fake):
    answer = ana.run("send", "Night crew", "secret")
    expect("D64", f"{name}: the stranger does not get the message", "secret" not in mal.texts(fake), answer)


def restored(make):
    world = make(THREE).start()
    cases = [(["Night Crew"], False, 0), ([], True, 0), (["Night Crew"], True, 0), (["Night Crew"], True, 200), (["Oops", "Night crew"], True, 80)]
    for n, (renames, is_restored, round_trip_ms) in enumerate(cases):
        boss, ana, mal, group, fake = set_up(world, n)
        shutil.copytree(ana.home, f"{ana.home}.backup")
        ana.must("rotate", group)
        for it in renames:
            boss.must("rename", group, it)
        if is_restored:
            shutil.rmtree(ana.home), shutil.copytree(f"{ana.home}.backup", ana.home)
        Link(ana, round_trip_ms), boss.online()
        check(f"{'control, ' * (n < 2)}renamed to {renames}, restored: {is_restored}", ana, mal, fake)


main(restored)
