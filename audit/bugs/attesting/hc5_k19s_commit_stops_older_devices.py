#!/usr/bin/env python3
"""In a group that 0.1.0 opened to removals, one of two admins leaves. A member on 414cbc76 stops, and upgrading does not resume it."""
from kit import expect, main, note
from shared.remote import NEW, OLD, PREVIOUS, group_of, start, stop, use, wait_for_operator, world_on

wait_for_operator()


def scene(make, is_open):
    label = "opened by 0.1.0" if is_open else "control: never opened"
    world = world_on(make, OLD, shards=1, round_trip_ms=80)
    ana, bo, cy, di = world.enrol("ana", "bo", "cy", "di")
    group = group_of(ana, "ward", bo, cy, di)
    ana.must("policy", group, "--promote", "di", *(["--remove", "anyone"] if is_open else []))
    stop(*world.nodes)
    use(world, NEW, world.nodes, [ana, bo, di])
    cy.command[0] = PREVIOUS
    start(*world.nodes)
    world.order("resume", "--keep-invitations")
    note(ana.run("leave", group))
    bo.say(group, "after")
    expect("D49", f"{label}: the older device accuses no honest relay", not cy.troubles(group), cy.troubles(group))
    cy.command[0] = NEW
    cy.must("status")
    expect("P9, K19", f"{label}: once upgraded, it reads on", "after" in cy.texts(group))
    for day in 0.05, 1, 10:
        world.skip_to(day, 1)
        cy.must("status")
        expect("P9, K19", f"{label}: or by day {day}", "after" in cy.texts(group))
    cy.run("retry", group)
    expect("P9", f"{label}: control: after `retry`", "after" in cy.texts(group))


def opened(make):
    scene(make, True)


def control(make):
    scene(make, False)


main(opened, control)
