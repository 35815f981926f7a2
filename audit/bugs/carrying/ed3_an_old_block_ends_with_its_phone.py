"""ED3: since DD5's fix, a block that her upgraded phone has signed stops working when she replaces it, though `blocked` lists it. Needs HAWSER_PREVIOUS."""

import time

from kit import Phone, expect, main, within
from shared.remote import NEW, PREVIOUS, stop, use, world_on


def replaced(make):
    world = world_on(make, PREVIOUS, round_trip_ms=0, shards=2)
    cases = {"ana": "blocked before the upgrade", "eve": "the same again", "dot": "control, blocked after it"}
    sam, *phones = world.enrol("sam", *cases)
    for phone in phones[:2]:
        phone.must("block", "sam")
    stop(*world.nodes), use(world, NEW, world.nodes, world.phones), world.start()
    phones[2].must("block", "sam")
    for phone in phones:
        phone.must("status")
        sam.say(sam.create(f"first {phone.name}", phone), "abuse")
        expect("D192", "control: her upgraded phone shows nothing of his", not phone.must("requests"))
        new = Phone(world, f"{phone.name}-new").enrol(world.invite(phone.name, "--recovery").out.strip())
        sam.say(group := sam.create(f"second {phone.name}", phone), "abuse")
        new.must("status"), time.sleep(1)
        shown = "abuse" in new.run("read", group, "--all").out
        expect("D192", f"{cases[phone.name]}: nor does her next phone", not shown, f"blocked: {[it['person'] for it in new.must('blocked')]}")


def added_while_lost(make):
    world = world_on(make, PREVIOUS, round_trip_ms=0, shards=2)
    sam, ana, eve = world.enrol("sam", "ana", "eve")
    ana.must("accept", accepted := sam.create("accepted", ana))
    unanswered = sam.create("from a contact", ana)
    ana.must("status"), ana.must("block", "sam"), eve.must("block", "sam")
    stop(*world.nodes), use(world, NEW, world.nodes, world.phones), world.start()
    sam.online()
    for phone, kept in [(ana, [accepted, unanswered]), (eve, [])]:
        phone.must("status")
        unwanted = sam.create(f"for {phone.name}", phone)
        new = Phone(world, f"{phone.name}-new").enrol(world.invite(phone.name, "--recovery").out.strip())
        new.online()
        for group in kept:
            gets_it = lambda: sam.say(group, "shift at six") and "shift at six" in new.run("read", group, "--all").out
            expect("D215", "her next phone has a group of his from before the block", within(60, gets_it))
        has_left = within(60, lambda: phone.name not in sam.members(unwanted))
        expect("D192", f"with {len(kept)} groups, it leaves one that he made while her only phone was lost", has_left and len(new.must("groups")) == len(kept))


main(replaced, added_while_lost)
