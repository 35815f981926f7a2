#!/usr/bin/env python3
"""The last device leaves a group in which other people have places, but no device yet."""
from common import *


def handover(make, enrols_first):
    world = make(THREE).start()
    (ana,) = world.enrol("ana")
    code = world.invite("zoe").out.strip()
    group = ana.must("create", "Night shift", "zoe")[0]["group"]
    ana.must("policy", group, "--promote", "zoe")
    zoe = Phone(world, "zoe")
    if enrols_first:
        zoe.enrol(code), ana.online()
        wait_until(lambda: zoe.must("groups"), "zoe joins")
    left = ana.run("leave", group, plain=True)
    if not enrols_first:
        zoe.enrol(code), ana.online()
    is_in = within(20, lambda: any(it["status"] == "member" for it in zoe.must("groups")))
    expect("D191 D42", "control: " * enrols_first + "zoe joins, or the leave warned that the group would end", is_in or left.code or left.error, left)


def recovery(make, leaves):
    world = make(THREE).start()
    ana, bram = world.enrol("ana", "bram")
    code = world.invite("ana", "--recovery").out.strip()
    group = ana.create("Night shift", bram)
    bram.say(group, "hello")
    new = Phone(world, "new").enrol(code)
    new.online(), time.sleep(15)
    left = bram.run("leave", group, plain=True) if leaves else bram.run("send", group, "hello again")
    bram.online()
    is_in = within(20, lambda: any(it["status"] == "member" for it in new.must("groups")))
    expect("D190 Q119", "control: " * (not leaves) + "the admin's recovered phone gets her group when a member connects", is_in, left)


def awaited(make): handover(make, False)
def recovered(make): recovery(make, True)
def control_awaited(make): handover(make, True)
def control_recovered(make): recovery(make, False)


main(awaited, recovered, control_awaited, control_recovered)
