"""ED1: since DD1's fix, a group that she never accepted stands in for her own renamed one, if its maker shares any group with her."""

import shutil

from kit import THREE, expect, main
from shared.links import Link


def restored(make):
    world = make(THREE).start()
    cases = [("a colleague's namesake", True, True), ("the same again", True, True), ("control, not restored", True, False), ("control, a stranger's", False, True)]
    for n, (name, is_colleague, is_restored) in zip("abcd", cases):
        boss, ana, mal = world.enrol(f"boss{n}", f"ana{n}", f"mal{n}")
        ana.must("accept", boss.create("everyone", ana, *[mal] * is_colleague))
        ana.must("accept", group := boss.create("Quay 4", ana))
        other = mal.create("Night crew", ana)
        ana.must("status")
        shutil.copytree(ana.home, f"{ana.home}.backup")
        ana.must("rotate", group)
        boss.must("rename", group, "Night crew")
        if is_restored:
            shutil.rmtree(ana.home), shutil.copytree(f"{ana.home}.backup", ana.home)
        Link(ana, 80), boss.online()
        answer = ana.run("send", "Night crew", "secret")
        expect("D64", f"{name}: its maker does not get the message", "secret" not in mal.texts(other), answer)


main(restored)
