"""DC1: over a real round trip, `add ID` by somebody who was removed and added again is refused (JB2)."""

from kit import expect, main
from shared.links import Link
from shared.people import pair


def addition(make):
    world, ana, ben, _ = pair(make)
    world.enrol("dave")
    wire = Link(ben)
    cases = [(80, False, True), (80, True, False), *[(80, True, True), (200, True, True)] * 15]
    for n, (wire.round_trip_ms, is_reseated, by_id) in enumerate(cases):
        group = ana.create(f"g{n}", ben)
        ben.say(group, "first")
        if is_reseated:
            ana.must("remove", group, "ben")
            ana.must("add", group, "ben")
        answer = ben.run("add", group if by_id else f"g{n}", "dave")
        name = "control, never removed" if not is_reseated else "by id" if by_id else "control, by name"
        expect("JB2", f"{wire.round_trip_ms} ms, {name}: a member's `add` is done", "dave" in ana.members(group), answer)


main(addition)
