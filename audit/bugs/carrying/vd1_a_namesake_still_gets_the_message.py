"""VD1: DC3's fix refuses only a request that has the group's former name."""

import shutil

from kit import THREE, expect, main
from shared.links import Link


def restored(make):
    world = make(THREE).start()
    # Her group's names before and after the backup, and whether she has accepted the other "Night crew".
    cases = [("Quay 4", "Night crew", False), ("Night crew", "Night Crew", True), ("Quay 4", "Night crew", True)]
    for n, ((old, new, is_accepted), is_restored) in enumerate((it, way) for it in cases for way in (False, True)):
        boss, ana, mal = world.enrol(f"boss{n}", f"ana{n}", f"mal{n}")
        ana.must("accept", group := boss.create(old, ana))
        other = mal.create("Night crew", ana)
        ana.must("accept", other) if is_accepted else ana.must("status")
        shutil.copytree(ana.home, f"{ana.home}.backup")
        ana.must("rotate", group)
        boss.must("rename", group, new)
        if is_restored:
            shutil.rmtree(ana.home), shutil.copytree(f"{ana.home}.backup", ana.home)
        Link(ana, 80), boss.online()
        answer = ana.run("send", "Night crew", "secret")
        name = f"{'' if is_restored else 'control, not '}restored, {old} is now {new}, the namesake is {'accepted' if is_accepted else 'a request'}"
        expect("D64", f"{name}: it does not get the message", "secret" not in mal.texts(other), answer)


main(restored)
