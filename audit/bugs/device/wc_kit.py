"""What the WC scripts share."""

from kit import THREE, Phone
from shared.people import gather


def crew(make, *names):
    world = make(THREE).start()
    people = world.enrol(*names)
    return world, gather(people[0], "quay", *people[1:]), *people


def settle(*phones, rounds=2):
    for _ in range(rounds):
        for it in phones:
            it.run("status", timeout=8)


def link(phone, name):
    new = Phone(phone.world, name)
    new.device = new.must("enrol", phone.must("devices", "link", "--no-wait")[0]["code"])[0]["device"]
    new.shared = phone.run("devices", "share", new.device, timeout=20)
    settle(new, phone)
    return new


def words(phone, group):
    """Each message as it now reads. This moves no read mark."""
    return [it["text"] for it in phone.run("search", group, "-n", 100000).lines if it["text"]]
