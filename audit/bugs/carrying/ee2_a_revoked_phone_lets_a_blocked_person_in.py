"""EE2: since DE2's fix, revoking a phone that had left a blocked person's group twice has her laptop show and keep it."""

from kit import THREE, expect, main
from shared.people import link


def revoked(make):
    world = make(THREE).start()
    for n, case in enumerate(["he added her twice", "the same again", "control, once", "control, the phone is not revoked"]):
        ana, sam = world.enrol(f"ana{n}", f"sam{n}")
        laptop = link(ana, f"laptop{n}")
        ana.must("block", sam.name), laptop.must("status")
        sam.say(group := sam.create("crew", ana), "abuse 1"), ana.must("status"), sam.say(group, "abuse 2")
        if n != 2:
            sam.must("add", group, ana.name), sam.say(group, "abuse 3"), ana.must("status"), sam.say(group, "abuse 4")
        n != 3 and world.order("revoke", ana.device)
        laptop.must("status"), laptop.must("status"), sam.say(group, "abuse 5")
        found = laptop.texts(group)
        expect("D192", f"{case}: her laptop shows nothing of his", not found, (found, sam.members(group)))
        laptop.must("block", sam.name), sam.say(group, "abuse 6")
        expect("D192", f"{case}: nor after she blocks him again there", "abuse 6" not in laptop.texts(group))


main(revoked)
