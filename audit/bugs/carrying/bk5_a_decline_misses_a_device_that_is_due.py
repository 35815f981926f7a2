"""BK5: a declined request appears on a device that had enrolled, and was still due its seat."""

from kit import THREE, Phone, expect, main
from shared.people import invite, seats


def due(make):
    world = make(THREE).start()
    for n, case in enumerate(["her place was reserved", "the same again", "she leaves", "control, she had a device when he added her"]):
        sam, = world.enrol(f"sam{n}")
        code, group = invite(world, f"ana{n}"), sam.create("crew")
        n < 3 and sam.must("add", group, f"ana{n}")
        ana = Phone(world, f"ana{n}").enrol(code)
        n == 3 and sam.must("add", group, ana.name)
        sam.say(group, "first"), ana.must("status")
        laptop = Phone(world, f"laptop{n}").enrol(invite(world, ana.name, "--another-device"))
        ana.run("leave" if n == 2 else "decline", group), sam.say(group, "later")
        expect("D192", f"{case}: her decline takes it out", group not in seats(laptop), (group in seats(ana), laptop.texts(group, 3), sam.members(group), [(it["committer"]["person"], len(it["added"]), len(it["removed"])) for it in sam.read(group) if it["kind"] == "commit"]))


main(due)
