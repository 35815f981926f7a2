"""KA14: `accept` reported success while only its own device knew, and a decline on another then undid it."""

from kit import expect, main, offline
from shared.people import seats
from xd_kit import link, settle


def story(make, is_online):
    world = make(["east"]).start()
    ana, sam = world.enrol("ana", "sam")
    laptop = link(ana, "laptop")
    group = sam.create("offers", ana)
    settle(ana, laptop)
    answer = ana.run("accept", group) if is_online else offline(ana, "accept", group)
    laptop.must("decline", group)
    settle(ana, sam)
    is_in = group in seats(ana)
    label = "control, online: " if is_online else ""
    expect("KA14", f"{label}an acceptance that is reported as done holds", (answer.code, is_in) in [(0, True), (4, False)], answer)


def queued(make):
    story(make, False)


def control(make):
    story(make, True)


main(control, queued)
