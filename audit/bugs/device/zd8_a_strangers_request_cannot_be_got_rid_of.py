"""ZD8: a stranger's paused request is copied to a linked device, where nothing on the command line can erase it.

Run from the repository's root, with PYTHONPATH=audit/bugs:audit/promises:audit/bugs/device: python3 zd8_a_strangers_request_cannot_be_got_rid_of.py BIN_DIR [CASE...]
"""

from kit import expect, main
from shared.people import pair
from xd_kit import link, settle


def paused(make, count=1400):
    world, ana, _, _ = pair(make)
    (cy,) = world.enrol("cy")
    group = cy.create("Payroll", ana)
    cy.say(group, *["x" * 8000] * count)
    settle(ana)
    laptop = link(ana, "laptop")
    settle(laptop, ana)
    ana.must("decline", group)
    answer = laptop.run("decline", group)
    settle(cy, ana, laptop)
    left = [it for it in laptop.run("search", group, "--last", count).lines if it.get("text")]
    expect("ZD8", ("control: " if count < 1000 else "") + "declining on both devices erases what was fetched", not left, f"{len(left)} left; {answer}")


def control(make):
    paused(make, 10)


main(control, paused)
