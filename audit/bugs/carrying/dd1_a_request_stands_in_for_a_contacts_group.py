"""DD1: VD1's fix guards only groups that she has accepted or written in, not those to which a contact added her."""

import shutil

from kit import THREE, expect, main
from shared.links import Link


def restored(make):
    world = make(THREE).start()
    cases = [("a contact's group", False, True, 80), ("a contact's group", False, True, 200)]
    cases += [("control, not restored", False, False, 80), ("control, accepted by hand", True, True, 80)]
    for n, (name, is_accepted, is_restored, round_trip_ms) in zip("abcd", cases):
        boss, ana, mal = world.enrol(f"boss{n}", f"ana{n}", f"mal{n}")
        ana.must("accept", boss.create("home", ana))
        group, request = boss.create("Quay 4", ana), mal.create("Night crew", ana)
        ana.must("accept", group) if is_accepted else ana.must("status")
        shutil.copytree(ana.home, f"{ana.home}.backup")
        ana.must("rotate", group)
        boss.must("rename", group, "Night crew")
        if is_restored:
            shutil.rmtree(ana.home), shutil.copytree(f"{ana.home}.backup", ana.home)
        Link(ana, round_trip_ms), boss.online()
        answer = ana.run("send", "Night crew", "secret")
        expect("D64", f"{name}, {round_trip_ms} ms: the stranger does not get it", "secret" not in mal.texts(request), answer)


main(restored)
