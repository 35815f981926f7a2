"""VB5: a command that names a group waits only for that group, and at most 2 s more."""

import os

from kit import expect, main
from shared.commands import plainly
from shared.links import Link
from shared.people import pair


def send(make, name, days):
    world, ana, ben, group = pair(make)
    busy = ben.create("busy", ana)
    ana.must("status")
    ben.say(busy, *(os.urandom(200).hex() for _ in range(8000)))
    Link(ana, 200, down_kbit=1500)
    world.skip_to(days, 1)
    answer = plainly(ana, "send", group, "hello")
    expect("D133", f"{name}: `send` to a quiet group ends within 8 s", answer.code == 0 and answer.seconds < 8, answer)


def control(make):
    send(make, "control, another group's backlog is new", 0)


def old_backlog(make):
    send(make, "another group's backlog is a day old", 1)


def older_backlog(make):
    send(make, "another group's backlog is 16 days old", 16)


main(control, old_backlog, older_backlog)
