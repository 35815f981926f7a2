"""VB6: an addition that was asked for with no signal does not undo a removal that came after it.

The link drops every packet, as a phone's does in a hold. It returns while the first dial is still pending.
"""

import time

from common import THREE, Link, expect, main, offline, spawn, web_pair


def command_line(make, name, outages_s):
    world = make(THREE).start()
    ben, cy = world.enrol("ben", "cy")
    for number, outage_s in enumerate(outages_s):
        (ana,) = world.enrol(f"ana{number}x")
        group = ben.create(f"quay{number}", ana)
        ana.must("accept", group)
        link, began = Link(ana, 80), time.monotonic()
        if outage_s:
            link.loss = 1
            adding = spawn(ana, "add", group, "cy")
        else:
            offline(ana, "add", group, "cy")
        # The command has waited its two seconds for a relay, and has queued the addition.
        time.sleep(3.5)
        ben.must("add", group, "cy")
        ben.must("remove", group, "cy")
        time.sleep(max(0, began + outage_s - time.monotonic()))
        link.loss = 0
        code = adding.wait(60) if outage_s else 4
        ana.must("status")
        ben.say(group, "not for cy")
        has_read = "not for cy" in cy.texts(group)
        expect("D73", f"{name}, {outage_s} s: cy stays removed", not has_read, f"`add` exits with {code}; cy reads on: {has_read}")


def controls(make):
    command_line(make, "control, with no route", [0])
    command_line(make, "control, with an outage that outlasts the dial", [22])


def short_outage(make):
    command_line(make, "with no signal", [4.5, 6, 7, 8, 10])


def browser(make):
    with web_pair(make, round_trip_ms=80) as (world, ana, mia, group):
        world.enrol("cy")
        crew = world.folder / "crew.txt"
        crew.write_text("cy\n")
        for outage_s in (4, 5, 6):
            mia.go(f"group/{group}/add")
            mia.link.loss = 1
            mia.page.reload()
            began = time.monotonic()
            mia.page.get_by_label("From a file").set_input_files(crew)
            mia.tap("Add 1 person")
            time.sleep(1)
            ana.must("add", group, "cy")
            ana.must("remove", group, "cy")
            time.sleep(max(0, began + outage_s - time.monotonic()))
            mia.link.loss = 0
            time.sleep(10)
            members = ana.members(group)
            if not expect("D73", f"in an app that was opened with no signal, {outage_s} s: cy stays removed", "cy" not in members, members):
                ana.must("remove", group, "cy")
                time.sleep(1)


main(controls, short_outage, browser)
