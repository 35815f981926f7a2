"""SP4: a member whose storage limit has taken a message tells a restored phone only of her own changes, unless she is an admin."""

from kit import expect, main
from uw_kit import pair, recover
from xd_kit import held


def story(make, author, deleter, teller):
    world, ana, ben, group = pair(make)
    (cy,) = world.enrol("cy")
    ana.must("add", group, "cy")
    cy.must("accept", group)
    author, deleter, teller = (dict(ana=ana, ben=ben, cy=cy)[it] for it in (author, deleter, teller))
    code, mistake, _ = (it["record"] for it in author.say(group, "code 4411", "mistake", "kept"))
    ben.must("backup", world.folder / "backup")
    author.must("edit", group, code, "code 9035")
    deleter.must("delete", group, mistake)
    teller.must("storage", "--limit", "1MB")
    teller.say(group, *["x" * 1000] * 1500)
    now = held(recover(world, "ben", teller, rounds=4), group)
    expect("SP4", "the old words are gone", now == ["kept"], now)


def an_admin(make):
    story(make, "cy", "cy", "ana")


def a_witness(make):
    story(make, "ben", "ben", "cy")


def an_author_whom_an_admin_overruled(make):
    story(make, "cy", "ana", "cy")


main(an_admin, a_witness, an_author_whom_an_admin_overruled)
