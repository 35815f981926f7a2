"""UC2: an edit and a reaction that a device missed while it was out, and that a sibling brings, are listed with their message's epoch and device."""

from kit import THREE, expect, main
from xd_kit import link, settle

def scene(make, is_out):
    world = make(THREE).start()
    ana, ben = world.enrol("ana", "ben")
    g = ben.create("Quay", ana); ana.must("accept", g)
    laptop = link(ana, "laptop")
    n = laptop.say(g, "gate 1")[0]["record"]
    settle(ana, laptop)
    if is_out: laptop.must("leave", g), ben.say(g, "meanwhile"), ben.must("rotate", g)
    ana.must("edit", g, n, "gate 2"); ben.must("react", g, n, "👍")
    settle(ana)
    ana.must("devices", "share", laptop.device); settle(laptop, ana)
    view = lambda p: {it["kind"]: (it["record"], it["epoch"], it["sender"]["device"], it["own"]) for it in p.read(g) if it["kind"] in ("edit", "reaction")}
    true, got = view(ben), view(laptop)
    for kind in true:
        expect("UC2", f"the {kind}'s epoch and device are true or null", all(a in (None, b) for a, b in zip(got[kind][:3], true[kind])), f"laptop {got[kind]}, ben {true[kind]}")
def was_out(make): scene(make, True)
def control(make): scene(make, False)
main(was_out, control)
