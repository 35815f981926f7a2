"""DD11: a blocked stranger who adds her twice gets an ordinary group on her laptop."""

from kit import THREE, expect, main
from shared.links import Link
from shared.people import link


def play(make, name, phone_blocks, laptop_blocks):
    world = make(THREE).start()
    ana, ben, sam = world.enrol("ana", "ben", "sam")
    ana.must("accept", ben.create("home", ana))
    laptop = link(ana, "laptop")
    laptop.must("status"), ben.online(), Link(ana, 80)
    if phone_blocks:
        ana.must("block", "sam")
    ben.must("accept", group := sam.create("crew", ben))
    sam.must("add", group, "ana")
    laptop.must(*["block", "sam"] if laptop_blocks else ["status"])
    sam.must("add", group, "ana")
    for it in (ana, laptop) * 2:
        it.must("status")
    sam.say(group, "abuse")
    shown = [(it["status"], it["request"]) for it in laptop.must("groups") if it["group"] == group]
    expect("D192", f"{name}: her laptop does not show his group", not shown, (shown, laptop.texts(group)))


def both(make):
    play(make, "she blocks him on both", True, True)


def laptop(make):
    play(make, "on the laptop alone", False, True)


def control(make):
    play(make, "control, on the phone alone", True, False)


main(both, laptop, control)
