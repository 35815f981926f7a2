"""HC5, GD1: the last admin of a group that 0.1.0 opened to removals goes while a member runs 414cbc76. Needs HAWSER_OLD and HAWSER_PREVIOUS."""

from kit import expect, main
from shared.remote import NEW, OLD, PREVIOUS, group_of, start, stop, use, world_on


def scene(make, round_trip_ms):
    world = world_on(make, OLD, shards=1, round_trip_ms=round_trip_ms)
    ana, bo, cy, di, ed, flo = world.enrol("ana", "bo", "cy", "di", "ed", "flo")
    founders = {"her leave was queued before her upgrade": ana, "he was promoted after his upgrade": ed, "she was never upgraded": flo}
    groups = {label: group_of(it, f"g{n}", bo, cy, di) for n, (label, it) in enumerate(founders.items())}
    for label, group in groups.items():
        founders[label].must("policy", group, "--remove", "anyone")
    queued, handed, named = groups.values()
    stop(*world.nodes)
    assert ana.run("leave", queued, timeout=2).code == 4
    use(world, NEW, world.nodes, [ana, bo, di])
    start(*world.nodes)
    world.order("resume", "--keep-invitations"), world.order("wait")
    cy.command[0] = ed.command[0] = PREVIOUS
    ana.run("status"), bo.run("status")
    ed.must("policy", handed, "--promote", "bo", "--demote", "ed")
    bo.say(handed, "I am the admin")
    world.order("offboard", "bo"), world.order("offboard", "flo", "--successor", "cy")
    for label, group in groups.items():
        di.say(group, "after")
        alarms = [it["reason"] for it in cy.troubles(group)]
        expect("P9", f"{label}: the older device reads on, with no alarm", "after" in cy.texts(group) and not alarms, alarms)
        cy.say(group, "from the older device")
    for it in cy, ed:
        it.command[0] = NEW
        it.must("status")
    heirs = {queued: [["bo"], ["cy"], ["di"]], handed: [["ed"]], named: [["cy"]]}
    for label, group in groups.items():
        admins = di.must("policy", group)[0]["admins"]
        expect("D117", f"{label}: there is a successor once all are upgraded", admins in heirs[group] and not cy.troubles(group), admins)


def near(make):
    scene(make, 80)


def far(make):
    scene(make, 200)


main(near, far)
