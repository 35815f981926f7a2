"""BK2: a request names the carrier."""

from kit import expect, main
from shared.carriers import abandon_additions, adders, carry
from shared.remote import world_on


def named(make):
    world = world_on(make, shards=2, round_trip_ms=400)
    ana, cy = world.enrol("ana", "cy")
    carried = carry(cy, abandon_additions(world, cy, ana))
    assert carried, "no asker died at the right time"
    expect("D192", "a request names who asked", "cy" not in adders(ana, carried), adders(ana, carried))


main(named)
