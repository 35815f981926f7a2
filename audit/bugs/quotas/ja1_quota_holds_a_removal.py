#!/usr/bin/env python3
"""An admin who has used her daily quota, and is the only member online, removes somebody."""
from common import *


def scene(make, messages, label):
    world = small_quota(make)
    ana, bram, dave = world.enrol("ana", "bram", "dave")
    group = ana.create("Stewards", bram, dave)
    bram.say(group, "hello"), dave.say(group, "hello")
    use_quota(ana, messages)
    answer = ana.run("remove", group, "dave", timeout=40)
    expect("D75 D45 P14", label + "the removal is confirmed within 40 s", answer.code == 0, answer)
    halted = world.admin("halted")
    expect("D45 Q156", label + "admin halted does not say that she sent no commit", "sent no commit" not in halted.out, halted)
    note("dave sends:", dave.run("send", group, "still here", timeout=4))
    note("bram sends:", bram.run("send", group, "the new gate code"))
    expect("D75", label + "dave reads nothing that was written afterwards", "the new gate code" not in dave.texts(group), timeline(dave, group))
    time.sleep(5)
    note("members:", bram.members(group))


def over_quota(make):
    scene(make, 11, "")


def control(make):
    scene(make, 5, "control: ")


main(over_quota, control)
