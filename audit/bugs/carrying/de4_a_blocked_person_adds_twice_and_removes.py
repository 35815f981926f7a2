"""DE4: a blocked person who adds her twice and then removes her has his messages shown."""

from kit import THREE, expect, main
from shared.people import gather, link


def play(make, has_contact):
    world = make(THREE).start()
    for n, case in enumerate(["the laptop slept", "the same again", "control, it did not sleep"]):
        ana, sam, ben = world.enrol(f"ana{n}", f"sam{n}", f"ben{n}")
        laptop = link(ana, f"laptop{n}")
        gather(ben, "home", ana), ana.must("block", sam.name), laptop.must("status")
        group = gather(sam, "crew", ben)
        sam.must("add", group, ana.name), sam.say(group, "abuse 1")
        ana.must("status"), n == 2 and laptop.must("status"), sam.must("status")
        sam.must("add", group, ana.name), sam.say(group, "abuse 2"), sam.must("remove", group, ana.name)
        has_contact and ben.must("add", group, ana.name)
        laptop.must("status"), ana.must("status")
        for name, it in dict(laptop=laptop, phone=ana).items():
            found = it.texts(group)
            listed = [(it["status"], it["request"]) for it in it.must("groups") if it["group"] == group]
            expect("D192", f"{case}: the {name} shows nothing of his", not found, (found, listed))


def by_himself(make):
    play(make, False)


def a_contact_adds_her_afterwards(make):
    play(make, True)


main(by_himself, a_contact_adds_her_afterwards)
