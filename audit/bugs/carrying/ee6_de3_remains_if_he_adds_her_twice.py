"""EE6: DE3 remains if the blocked person adds her twice: her phone erases another's request that she has read."""

from kit import THREE, expect, main
from shared.people import gather, link


def erased(make):
    world = make(THREE).start()
    for n, case in enumerate(["he adds her twice", "the same again", "control, once"]):
        ana, sam, zed = world.enrol(f"ana{n}", f"sam{n}", f"zed{n}")
        laptop = link(ana, f"laptop{n}")
        ana.must("block", sam.name), laptop.must("status")
        group = gather(zed, "crew", sam)
        zed.must("add", group, ana.name), zed.say(group, "shift at six")
        assert ana.texts(group) == ["shift at six"]
        zed.must("remove", group, ana.name)
        sam.must("add", group, ana.name), laptop.must("status"), sam.must("status")
        n < 2 and sam.must("add", group, ana.name)
        ana.must("status"), laptop.must("status")
        found = [it.texts(group) for it in (ana, laptop)]
        expect("P9", f"{case}: both devices keep the message", found == [["shift at six"]] * 2, found)


main(erased)
