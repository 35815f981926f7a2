"""DD10: a laptop that slept through a blocked person's addition leaves somebody else's, although it connects second."""

from kit import THREE, expect, main
from shared.links import Link
from shared.people import link


def sleeper(make):
    world = make(THREE).start()
    for n, round_trip_ms, has_slept in [("x", 80, True), ("y", 200, True), ("z", 80, False)]:
        ana, sam, zed = world.enrol(f"ana{n}", f"sam{n}", f"zed{n}")
        laptop = link(ana, f"laptop{n}")
        ana.must("block", sam.name), laptop.must("status"), Link(laptop, round_trip_ms)
        sam.must("accept", group := zed.create("crew", sam)), sam.must("add", group, ana.name)
        for it in [ana] if has_slept else [ana, laptop]:
            it.must("status")
        sam.say(group, "gone"), zed.must("status")
        zed.must("add", group, ana.name), zed.say(group, "shift at six")
        ana.must("status"), laptop.must("status"), ana.must("accept", group), laptop.must("status")
        found = [it.texts(group) for it in (ana, laptop)]
        name = f"{round_trip_ms} ms" if has_slept else "control, it did not sleep"
        expect("P9", f"{name}: both devices get the message", all("shift at six" in it for it in found), (found, zed.members(group)))


main(sleeper)
