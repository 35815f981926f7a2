"""Blocks, declines and unseen seats of an earlier release. Needs HAWSER_PREVIOUS, which may hold any since 414cbc76."""

from kit import Phone, expect, main, offline, within
from shared.people import gather, invite, link, seats
from shared.remote import NEW, PREVIOUS, stop, use, world_on

SIX = "shift at six"


def upgraded(make):
    world = world_on(make, PREVIOUS, round_trip_ms=0, shards=2)
    sam, ben, cy, ana, eve = world.enrol("sam", "ben", "cy", "ana", "eve")
    laptop = link(ana, "laptop")
    home, shared = gather(ben, "home", ana, eve), gather(sam, "shared", ana)
    laptop.must("status"), ana.must("block", "sam"), eve.must("block", "sam")
    groups = {name: gather(sam if "left" in name else cy, name, ben) for name in ["left", "declined", "queued", "open"]}
    for name, group in groups.items():
        adder = sam if name == "left" else cy
        adder.must("add", group, "ana"), adder.say(group, "first")
    ana.must("status"), ana.must("decline", groups["declined"]), offline(ana, "decline", groups["queued"])
    sam.say(unseen := gather(sam, "unseen", ben), "before"), sam.must("add", unseen, "ana")
    stop(*world.nodes), use(world, NEW, world.nodes, world.phones), world.start()
    for it in (ana, laptop, ana):
        answer = it.run("status", timeout=60)
        expect("P9", f"{it.name} catches up", answer.code == 0, answer.code and answer)
    for name, group in (groups | dict(home=home, shared=shared, unseen=unseen)).items():
        ben.run("status")
        adder = sam if name == "shared" else ben
        before = adder.members(group)
        name != "shared" and adder.must("add", group, "ana")
        adder.say(group, SIX)
        found = [it.texts(group) for it in (ana, laptop)]
        expect("P9", f"{name}: both devices get a later message", all(SIX in it for it in found), (found, before))
    for old in (eve, ana):
        new = Phone(world, f"{old.name}-new").enrol(invite(world, old.name, "--recovery"))
        answer = sam.run("create", f"for {old.name}", old.name, timeout=60)
        expect("D192", f"{old.name}'s old block holds after a recovery", answer.code in (3, 10) and "blocked" in answer.error, answer)
        ben.say(home, "welcome")
        expect("P9", "and her groups come back", within(30, lambda: home in seats(new)))


main(upgraded)
