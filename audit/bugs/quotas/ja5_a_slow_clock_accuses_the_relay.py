#!/usr/bin/env python3
"""A device whose clock stood still while it was switched off comes back after 33 days."""
from common import *


def returns(make):
    world = make(THREE).start()
    ana, bram, chidi = world.enrol("ana", "bram", "chidi")
    group = ana.create("Quay", bram, chidi)
    bram.say(group, "hello"), chidi.say(group, "hello"), ana.say(group, "this expires")
    for day in 15, 29.7, 31, 33:
        world.skip_to(day), ana.say(group, f"day {day}")
    time.sleep(3), bram.clock.set(0)
    for phone, label in (bram, ""), (chidi, "control, with a true clock: "):
        entries = timeline(phone, group)
        expect("Q172", label + "no alarm is raised against honest relays", all(kind != "alarm" for kind, _ in entries), entries)


main(returns)
