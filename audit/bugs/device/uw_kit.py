"""What the UW scripts share."""

import os
from pathlib import Path

import kit
from kit import Phone, expect, main, note
from shared.people import invite, new_phone
from xd_kit import held, settle, with_passphrase


def last_release():
    return Path(os.environ["HAWSER_LAST"]) / "hawser"


def pair(make):
    world = make(["east"]).start()
    ana, ben = world.enrol("ana", "ben")
    group = ana.create("quay", ben)
    ben.must("accept", group)
    with_passphrase(ana, ben)
    return world, ana, ben, group


def recover(world, name, *others, rounds=3):
    new = new_phone(world, invite(world, name, "--recovery"))
    with_passphrase(new)
    settle(*others, new)
    new.must("restore", world.folder / "backup")
    settle(*others, new, rounds=rounds)
    return new
