"""GE1: a command now leaves another group's day-old backlog with the relays, and with it whatever is queued there."""
import os

from kit import expect, main, offline
from shared.commands import plainly
from shared.links import Link
from shared.people import gather, pair


def scene(make, promise, backlog):
    world, ana, ben, quiet = pair(make)
    busy = gather(ben, "busy", ana)
    ben.say(busy, *(os.urandom(200).hex() for _ in range(backlog)))
    assert offline(ana, "send", busy, "queued").code == 4
    Link(ana, 100, down_kbit=1500)
    world.skip_to(1, 1)
    for turn in "first", "second":
        answer = plainly(ana, "send", quiet, "hello")
        expect(promise, f"behind {backlog} messages, the queued one is out after the {turn} command that connects", ben.texts(busy) == ["queued"], answer)


def backlog(make):
    scene(make, "Q30", 8000)


def control(make):
    scene(make, "control", 10)


main(backlog, control)
