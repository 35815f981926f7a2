"""DE2: DD10 remains if the phone that had left is replaced or revoked while the laptop sleeps."""

from kit import THREE, Phone, expect, main
from shared.people import gather, link


def play(make, change):
    world = make(THREE).start()
    for n, case in enumerate(["the laptop slept", "the same again", "control, it did not sleep", "control, the phone stays"]):
        ana, sam, ben = world.enrol(f"ana{n}", f"sam{n}", f"ben{n}")
        laptop = link(ana, f"laptop{n}")
        gather(ben, "home", ana), ana.must("block", sam.name), laptop.must("status")
        group = gather(ben, "crew", sam)
        sam.must("add", group, ana.name), ana.must("status"), n == 2 and laptop.must("status"), ben.must("status")

        def add():
            added = ben.run("add", group, ana.name, plain=True)
            ben.say(group, "shift at six")
            return added

        added = add() if n == 3 else change(ana, laptop, add)
        laptop.must("status"), laptop.must("status")
        found = laptop.texts(group)
        expect("P9", f"{case}: the laptop gets her contact's message", "shift at six" in found, (str(added), found, ben.members(group)))


def the_phone_is_lost_afterwards(make):
    def change(ana, laptop, add):
        added = add()
        ana.world.order("revoke", ana.device)
        return added

    play(make, change)


def the_phone_is_replaced_before(make):
    def change(ana, laptop, add):
        new = link(ana, f"new-{ana.name}")
        new.must("devices", "revoke", ana.device)
        return add()

    play(make, change)


main(the_phone_is_lost_afterwards, the_phone_is_replaced_before)
