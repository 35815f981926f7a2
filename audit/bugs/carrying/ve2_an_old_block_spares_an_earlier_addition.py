"""VE2: if she has had two devices, an old block spares a group that he made while they were lost. Needs HAWSER_PREVIOUS."""

import time

from kit import Phone, expect, main
from shared.people import link
from shared.remote import NEW, PREVIOUS, stop, use, world_on


def recovered(make):
    world = world_on(make, PREVIOUS, round_trip_ms=0, shards=2)
    sam, ana = world.enrol("sam", "ana")
    laptop = link(ana, "ana-laptop")
    ana.must("block", "sam")
    stop(*world.nodes), use(world, NEW, world.nodes, world.phones), world.start()
    sam.online(), ana.must("status"), laptop.must("status")
    group = sam.create("unwanted", ana)
    new = Phone(world, "ana-new").enrol(world.invite("ana", "--recovery").out.strip())
    time.sleep(4), sam.say(group, "abuse"), new.must("status"), time.sleep(1)
    expect("D192", "her next phone shows nothing of it", "abuse" not in new.run("read", group, "--all").out)


main(recovered)
