"""ED3: since DD5's fix, a block that her upgraded phone has signed stops working when she replaces it, though `blocked` lists it. Needs HAWSER_PREVIOUS."""

import time

from kit import Phone, expect, main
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


main(replaced)
