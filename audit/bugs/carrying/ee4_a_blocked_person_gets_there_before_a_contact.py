"""EE4: if a blocked person adds her first, a contact's `add` succeeds, and her only phone leaves without his messages."""

from kit import THREE, expect, main
from shared.people import gather


def forestalled(make):
    world = make(THREE).start()
    cases = ["Sam is blocked", "the same again", "no block, but she once declined Sam's request", "control, she connects between the additions", "control, Sam does not add her"]
    for n, case in enumerate(cases):
        ana, sam, ben = world.enrol(f"ana{n}", f"sam{n}", f"ben{n}")
        gather(ben, "home", ana)
        group = gather(ben, "crew", sam)
        if n == 2:
            sam.must("add", group, ana.name), ana.must("decline", group), sam.must("status")
        else:
            ana.must("block", sam.name)
        n != 4 and sam.must("add", group, ana.name)
        n == 3 and ana.must("status")
        ben.must("status")
        added = ben.run("add", group, ana.name, plain=True)
        ben.say(group, "shift at six")
        ana.must("status"), ana.must("status")
        found = ana.texts(group)
        expect("P9", f"{case}: she gets the message of a contact who has added her", found == ["shift at six"], (str(added), found, ben.members(group)))


main(forestalled)
