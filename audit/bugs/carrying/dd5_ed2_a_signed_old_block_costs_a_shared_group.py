"""DD5, ED2: an earlier release's block, signed at the upgrade, has her next phone leave a group that she had accepted. Needs HAWSER_PREVIOUS."""

import time

from kit import Phone, expect, main, note, within
from shared.people import gather, link
from shared.remote import NEW, PREVIOUS, stop, use, world_on


def replaced(make):
    world = world_on(make, PREVIOUS, round_trip_ms=0, shards=2)
    cases = {"ana": "her laptop is lost, revoked and replaced", "eve": "she keeps the laptop, and is invited for a tablet", "ida": "she recovers, which ends both", "dot": "control, as the first with no block"}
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
    for phone, laptop in zip(phones, laptops):
        phone.must("status")
        assert phone.name in sam.members(group)
        if phone.name in ("ana", "dot"):
            world.order("revoke", laptop.device)
        new = Phone(world, f"{phone.name}-new").enrol(world.invite(phone.name, "--recovery" if phone.name == "ida" else "--another-device").out.strip())
        new.online(), time.sleep(5)
        sam.say(group, text := f"shift at six, {phone.name}")
        arrives = within(8, lambda: text in new.run("read", group, "--all").out)
        expect("D215", f"{cases[phone.name]}: her new device has the laptop's group", arrives, (sam.members(group), len(new.must("groups"))))


main(replaced)
