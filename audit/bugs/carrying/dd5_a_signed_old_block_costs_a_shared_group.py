"""DD5: an earlier release's block, signed at the upgrade, has her next phone leave a group that she had accepted. Needs HAWSER_PREVIOUS."""

import time

from kit import Phone, expect, main, within
from shared.people import gather, link
from shared.remote import NEW, PREVIOUS, stop, use, world_on


def recovered(make):
    world = world_on(make, PREVIOUS, round_trip_ms=0, shards=4)
    cases = {"ana": "she has blocked its maker", "eve": "the same again", "dot": "control, no block"}
    sam, ben, *phones = world.enrol("sam", "ben", *cases)
    gather(ben, "home", *phones)
    laptops = [link(it, f"{it.name}-laptop") for it in phones]
    group = sam.create("crew", *phones)
    for phone, laptop in zip(phones, laptops):
        laptop.must("accept", group), phone.must("accept", group), phone.must("leave", group)
        sam.say(group, "noted")
        phone.must(*["status"] if phone.name == "dot" else ["block", "sam"]), laptop.must("status"), phone.must("status")
    stop(*world.nodes), use(world, NEW, world.nodes, [sam, ben, *phones]), world.start()
    sam.online(), ben.online()
    for phone in phones:
        phone.must("status")
        assert phone.name in sam.members(group)
        new = Phone(world, f"{phone.name}-new").enrol(world.invite(phone.name, "--recovery").out.strip())
        new.online(), time.sleep(5)
        sam.say(group, text := f"shift at six, {phone.name}")
        arrives = within(10, lambda: text in new.run("read", group, "--all").out)
        expect("D215", f"{cases[phone.name]}: her new phone has her laptop's group", arrives, (sam.members(group), len(new.must("groups"))))


main(recovered)
