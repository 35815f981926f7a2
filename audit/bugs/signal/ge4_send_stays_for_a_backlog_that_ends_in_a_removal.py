"""GE4: VB5 remains for a day-old backlog in a group from which the device has since been removed."""
import os

from kit import expect, main
from shared.commands import plainly
from shared.links import Link
from shared.people import gather, pair


def scene(make, promise, target):
    world, ana, ben, quiet = pair(make)
    busy = gather(ben, "busy", ana, *world.enrol("cy"))
    ben.say(busy, *(os.urandom(200).hex() for _ in range(8000)))
    ben.must("remove", busy, target)
    link = Link(ana, 100, down_kbit=1500)
    world.skip_to(1, 1)
    answer = plainly(ana, "send", quiet, "hello")
    expect(promise, f"{target} was removed: `send` elsewhere leaves most of the 4.7 MB", answer.code == 0 and link.bytes[0] < 2e6, f"{link.bytes[0]} bytes, {answer}")


def removed(make):
    scene(make, "D133", "ana")


def control(make):
    scene(make, "control", "cy")


main(removed, control)
