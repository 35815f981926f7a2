#!/usr/bin/env python3
"""A recovery code is used while the relays take no key packages. No link or relay fails."""
from common import *


def scene(world, hinder, label=""):
    ana, bram = world.enrol("ana", "bram")
    code = world.invite("ana", "--recovery").out.strip()
    group = ana.create("Quay", bram)
    bram.say(group, "hello"), bram.online(), hinder(ana)
    new = Phone(world, "new")
    answer = new.run("enrol", code)
    is_done = ana.run("status").code == 3
    expect("D57 D138", label + "enrol does not exit with 5 after it has revoked the old phone", not (is_done and answer.code == 5), answer)
    note("the same code on another phone:", Phone(world, "other").run("enrol", code))
    return new, bram, group


def with_quota(make, messages, label):
    world = small_quota(make)
    new, bram, group = scene(world, lambda ana: use_quota(ana, messages), label)
    listener = new.online()
    time.sleep(15), bram.say(group, "after the recovery")
    listener.kill(), listener.wait(), world.skip_to(1, 1), new.must("status")
    note("a day later she is seated:", within(70, lambda: new.must("groups")))
    expect("D190 D31", label + "the new phone reads what was sent 15 s after the recovery", "after the recovery" in new.texts(group), timeline(new, group))


def full_disks(make):
    world = small_disks(make)
    scene(world, lambda _: fill(world)), empty(world)


def over_quota(make): with_quota(make, 11, "")
def half_quota(make): with_quota(make, 6, "with 60% of the quota used: ")
def control(make): with_quota(make, 2, "control: ")


main(full_disks, over_quota, half_quota, control)
