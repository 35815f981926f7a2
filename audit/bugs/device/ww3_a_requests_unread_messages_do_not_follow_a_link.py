"""WW3: the unread messages of a live request are, in about half of all links, not new on the linked device. It is a race."""
from kit import expect, main
from xd_kit import settle
from zg_kit import badges, link


def scene(make, accepts):
    world, seen = make(["east"]).start(), []
    for n in range(6):
        ana, cho = world.enrol(f"ana{n}", f"cho{n}")
        group = cho.create("crew", ana)
        accepts and ana.must("accept", group)
        cho.say(group, "one", "two"), settle(ana)
        laptop = link(ana, f"laptop{n}")
        settle(laptop, ana)
        seen.append((badges(ana)["crew"], badges(laptop)["crew"]))
    expect("XF5", ("control, accepted" if accepts else "a request") + ": what is unread is so on the new device", all(it == (2, 2) for it in seen), seen)


def control(make): scene(make, True)
def request(make): scene(make, False)


main(control, request)
