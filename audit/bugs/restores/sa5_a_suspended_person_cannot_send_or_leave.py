"""SA5: a suspended person who has tried any change can no longer send or leave, and is not told why."""

from common import *


def play(make, attempt, what):
    world = world_on(make)
    ana, ben, cleo = world.enrol("ana", "ben", "cleo")
    group = group_of(ana, "quay", ben)
    ben.online()
    note(world.order("suspend", group, ana.device).strip())
    attempt(world, ana, group)
    for words in ["send", group, "hello"], ["leave", group]:
        answer = ana.run(*words, timeout=8)
        expect("D46", f"{what}: `{words[0]}` still works", answer.code == 0, answer)


def links(make):
    play(make, lambda world, ana, group: link(world, ana, "ana-2", timeout=5), "after she links a device")


def renames(make):
    play(make, lambda world, ana, group: note(ana.run("rename", group, "pier", timeout=3)), "after she tries to rename it")


def control(make):
    play(make, lambda *_: None, "control, she has tried nothing")


main(links, renames, control)
