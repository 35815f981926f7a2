"""DE3: a blocked person's addition still erases another's earlier request, on whichever device connects second."""

from kit import THREE, expect, main
from shared.people import gather, link


def erased(make):
    world = make(THREE).start()
    for n, case in enumerate(["both had read it", "the same again", "neither had read it", "control, he does not add her"]):
        ana, sam, zed = world.enrol(f"ana{n}", f"sam{n}", f"zed{n}")
        laptop = link(ana, f"laptop{n}")
        ana.must("block", sam.name), laptop.must("status")
        group = gather(zed, "crew", sam)
        zed.must("add", group, ana.name), zed.say(group, "shift at six")
        for it in [] if n == 2 else [ana, laptop]:
            assert it.texts(group) == ["shift at six"]
        zed.must("remove", group, ana.name)
        n < 3 and sam.must("add", group, ana.name)
        ana.must("status"), laptop.must("status")
        found = [it.texts(group) for it in (ana, laptop)]
        expect("P9", f"{case}: both devices keep the message", found == [["shift at six"]] * 2, found)


main(erased)
