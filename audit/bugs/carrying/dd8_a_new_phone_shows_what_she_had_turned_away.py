"""DD7: a new phone shows every repeat of a declined request, if she ever left a group. DD8: it ignores an earlier release's block. Needs HAWSER_PREVIOUS."""

from kit import Phone, expect, main, within
from shared.people import gather
from shared.remote import NEW, PREVIOUS, stop, use, world_on


def recover(world, name, groups):
    phone = Phone(world, f"{name}-new").enrol(world.invite(name, "--recovery").out.strip())
    assert within(30, lambda: len(phone.must("groups")) == groups)
    return phone


def repeats(make):
    world = world_on(make, round_trip_ms=0, shards=4)
    ben, sam, ana, dot = world.enrol("ben", "sam", "ana", "dot")
    gather(ben, "home", ana, dot), ana.must("leave", gather(ben, "old", ana, dot))
    ben.online(), sam.online()
    for name, groups, how in [("ana", 1, "she once left a group"), ("dot", 2, "control")]:
        phone, crew, shown = recover(world, name, groups), sam.must("create", f"crew {name}", name)[0]["group"], []
        phone.must("status")
        for _ in range(3):
            phone.run("decline", crew)
            within(10, lambda: name not in sam.members(crew))
            sam.must("add", crew, name), shown.append(len(phone.must("requests")))
        expect("D192", f"{how}: a stranger's repeats are not shown", not any(shown), shown)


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


main(repeats, old_block)
