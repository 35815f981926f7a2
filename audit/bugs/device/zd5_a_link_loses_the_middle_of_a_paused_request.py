"""ZD5: a device that is linked while a request is paused never gets what lies between its next key change and that device's seat.

Run from the repository's root, with PYTHONPATH=audit/bugs:audit/promises:audit/bugs/device: python3 zd5_a_link_loses_the_middle_of_a_paused_request.py BIN_DIR [CASE...]
"""

from kit import expect, main
from shared.people import pair
from xd_kit import held, link, settle


def paused(make, accepts_first=False):
    world, ana, _, _ = pair(make)
    cy, dee = world.enrol("cy", "dee")
    group = cy.create("dock", ana)
    cy.say(group, *[f"{it} " + "x" * 8000 for it in range(1400)])
    cy.must("add", group, "dee")
    cy.say(group, "two", "three")
    settle(ana)
    if accepts_first:
        ana.must("accept", group)
    laptop = link(ana, "laptop")
    settle(laptop, ana)
    ana.must("accept", group)
    settle(ana, laptop, cy, rounds=3)
    cy.say(group, "four")
    settle(ana, laptop, rounds=3)
    has = set(held(laptop, group))
    assert "four" in has
    missing = [it[:10] for it in held(ana, group) if it not in has]
    expect("ZD5", ("control: " if accepts_first else "") + "no message falls between the history and the laptop's own reading", not missing, missing)


def control(make):
    paused(make, True)


main(control, paused)
