"""VE1: since ED2's fix, a block from before the upgrade stops only a person's first addition if she has a second device. Needs HAWSER_PREVIOUS."""

import time

from kit import expect, main
from shared.people import link
from shared.remote import NEW, PREVIOUS, stop, use, world_on


def upgrade(world):
    stop(*world.nodes), use(world, NEW, world.nodes, world.phones), world.start()


def shows(phone, group, text):
    phone.must("status"), time.sleep(1)
    return text in phone.run("read", group, "--all").out


def blocked(phone):
    return f"blocked: {[it['person'] for it in phone.must('blocked')]}, groups: {[(it['name'], it['status'], bool(it['request'])) for it in phone.must('groups')]}"


def added_twice(make):
    world = world_on(make, PREVIOUS, round_trip_ms=0, shards=2)
    cases = {"ana": "blocked before the upgrade", "eve": "the same again", "dot": "control, blocked after it"}
    sam, *phones = world.enrol("sam", *cases)
    laptops = [link(it, f"{it.name}-laptop") for it in phones]
    for phone in phones[:2]:
        phone.must("block", "sam")
    upgrade(world)
    phones[2].must("block", "sam")
    for phone, laptop in zip(phones, laptops):
        phone.must("status"), laptop.must("status")
        sam.say(group := sam.create(f"for {phone.name}", phone), "first abuse")
        expect("D192", "control: her phone shows nothing of his first addition", not shows(phone, group, "abuse"))
        sam.say(group, "she has left"), sam.must("add", group, phone.name), sam.say(group, "second abuse")
        expect("D192", f"{cases[phone.name]}: nor of his second, while her laptop is shut", not shows(phone, group, "abuse"), blocked(phone))


def put_back(make):
    world = world_on(make, PREVIOUS, round_trip_ms=0, shards=2)
    cases = {"ana": "blocked before the upgrade", "eve": "the same again", "dot": "control, blocked after it"}
    sam, *phones = world.enrol("sam", *cases)
    laptops = [link(it, f"{it.name}-laptop") for it in phones]
    groups = [sam.create(f"with {it.name}", it) for it in phones]
    for phone, group in zip(phones, groups):
        phone.must("accept", group)
    for phone in phones[:2]:
        phone.must("block", "sam")
    upgrade(world)
    phones[2].must("block", "sam")
    for phone, laptop, group in zip(phones, laptops, groups):
        phone.must("status"), laptop.must("status")
        phone.must("decline", group)
        sam.say(group, "she has left"), sam.must("add", group, phone.name), sam.say(group, "abuse")
        expect("D192", f"{cases[phone.name]}: he cannot put her phone back in a group that it left (VC1)", not shows(phone, group, "abuse"), blocked(phone))


main(added_twice, put_back)
