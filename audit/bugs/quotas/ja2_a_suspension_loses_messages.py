#!/usr/bin/env python3
"""A suspended person's device has to rejoin, and is connected while another member writes."""
import shutil
from common import *


def scene(make, is_suspended, is_restored):
    world = make(THREE).start()
    ana, bram = world.enrol("ana", "bram")
    group = ana.create("Quay", bram)
    bram.say(group, "hello")
    if is_restored:
        shutil.copytree(bram.home, f"{bram.home}.backup")
        bram.must("rotate", group)
        shutil.rmtree(bram.home), shutil.copytree(f"{bram.home}.backup", bram.home)
    else:
        ana.must("rotate", group)
        for day in 15, 29.7, 31, 33:
            world.skip_to(day), ana.say(group, f"day {day}")
    if is_suspended:
        note(world.order("suspend", group, bram.device).strip())
    note("status:", bram.run("status", timeout=5))
    listener = bram.online()
    time.sleep(2), ana.say(group, "while bram is online"), time.sleep(2)
    listener.kill(), listener.wait()
    world.order("suspend", group, bram.device, "--for", "0s")
    bram.must("status"), ana.online(), bram.say(group, "back"), ana.say(group, "afterwards"), time.sleep(5)
    label = "" if is_suspended else "control: "
    expect("D46 P9", label + "bram reads what was sent while he was connected", "while bram is online" in bram.texts(group), timeline(bram, group))


def quota(make, messages=11):
    """His laptop has used his daily quota, and nobody is suspended."""
    world = small_quota(make)
    ana, bram = world.enrol("ana", "bram")
    laptop = Phone(world, "laptop").enrol(world.invite("bram", "--another-device").out.strip())
    group = ana.create("Quay", bram)
    bram.say(group, "hello"), shutil.copytree(bram.home, f"{bram.home}.backup"), bram.must("rotate", group)
    shutil.rmtree(bram.home), shutil.copytree(f"{bram.home}.backup", bram.home)
    use_quota(laptop, messages)
    listener = bram.online()
    time.sleep(8), ana.say(group, "while bram is online"), time.sleep(2), listener.kill(), listener.wait()
    world.skip_to(1, 1), bram.must("status"), ana.online(), bram.say(group, "back"), time.sleep(5)
    expect("D31 P9", "control: " * (messages < 11) + "bram reads what was sent while he was connected", "while bram is online" in bram.texts(group), timeline(bram, group))


def control_quota(make): quota(make, 2)
def restored(make): scene(make, True, True)
def long_absence(make): scene(make, True, False)
def control_restored(make): scene(make, False, True)
def control_long_absence(make): scene(make, False, False)


main(restored, long_absence, quota, control_quota, control_restored, control_long_absence)
