"""What the YB scripts share: relays on default settings, and looking at a phone."""

import os

os.environ.setdefault("HAWSER_FOLLOW_CLOCK_LEAPS", "no")

from kit import THREE, Phone
from shared.clusters import cluster


def crew(make, *names, regions=THREE, **options):
    """Relays, these people, and a group that the first has made and the others have accepted."""
    world = cluster(make, regions, **options).start()
    founder, *others = people = world.enrol(*names)
    group = founder.create("quay", *others)
    for it in others:
        it.must("accept", group)
    return world, group, *people


def link(phone, name):
    new = Phone(phone.world, name)
    new.device = new.must("enrol", phone.must("devices", "link", "--no-wait")[0]["code"])[0]["device"]
    phone.must("devices", "share", new.device)
    settle(new, phone)
    return new


def settle(*phones, rounds=2):
    for _ in range(rounds):
        for it in phones:
            it.must("status")


def words(phone, group):
    """Each message as it now reads. This moves no read mark."""
    return [it["text"] for it in phone.must("search", group, "-n", 100000) if it["text"]]
