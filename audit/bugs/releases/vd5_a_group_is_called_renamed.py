"""VD5: since DC3's fix, a contact's group whose name dates from 0.1.0 is said to have been renamed. Needs HAWSER_OLD."""


from kit import expect, main
from shared.remote import NEW, OLD, group_of, stop, use, world_on


def old_name(make):
    world = world_on(make, OLD, round_trip_ms=0)
    phones = ana, ben, cho, dan = world.enrol("ana", "ben", "cho", "dan")
    group_of(cho, "contacts", ben)
    groups = {name: group_of(ana, name, ben, dan) for name in ["Yard", "Quay"]}
    ana.must("policy", groups["Quay"], "--promote", "dan")
    dan.must("remove", groups["Quay"], "ana")
    ben.must("status")
    stop(*world.nodes), use(world, NEW, world.nodes, phones), world.start()
    for name, group in groups.items():
        ben.must("add", group, "cho")
        for words in [("read", name), ("send", name, "hello"), ("accept", name)]:
            answer = cho.run(*words)
            how = "its namer has gone" if name == "Quay" else "control, its namer is there"
            expect("Q61", f"{how}: `{words[0]}` finds the group by its name", answer.code == 0, answer)


main(old_name)
