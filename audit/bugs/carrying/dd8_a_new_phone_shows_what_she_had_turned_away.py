"""DD8: a new phone ignores an earlier release's block. Needs HAWSER_PREVIOUS."""

from kit import Phone, expect, main, within
from shared.people import gather
from shared.remote import NEW, PREVIOUS, stop, use, world_on


def recover(world, name, groups):
    phone = Phone(world, f"{name}-new").enrol(world.invite(name, "--recovery").out.strip())
    assert within(30, lambda: len(phone.must("groups")) == groups)
    return phone


def old_block(make):
    world = world_on(make, PREVIOUS, round_trip_ms=0, shards=4)
    ben, sam, *phones = world.enrol("ben", "sam", "ana", "eve", "dot")
    gather(ben, "home", *phones), [it.must("block", "sam") for it in phones]
    stop(*world.nodes), use(world, NEW, world.nodes, [ben, sam, phones[2]]), world.start()
    ben.online(), phones[2].must("status")
    for it in phones:
        phone = recover(world, it.name, 1)
        sam.create(f"crew {it.name}", it)
        how = "control, the lost phone had upgraded" if it is phones[2] else "the lost phone had not upgraded"
        expect("D192", f"{how}: the blocked person's group is not shown", not phone.must("requests"), phone.must("blocked"))


main(old_block)
