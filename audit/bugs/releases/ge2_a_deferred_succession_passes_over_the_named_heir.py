"""GE2, K19, HC5, GD1: the last admin of a group that 0.1.0 opened to removals goes, while her named heir runs 414cbc76. Needs HAWSER_OLD and HAWSER_PREVIOUS."""
import time

from kit import expect, main
from shared.remote import NEW, OLD, PREVIOUS, group_of, start, stop, use, world_on


def scene(make):
    world = world_on(make, OLD, shards=1, round_trip_ms=20)
    ana, bo, cy = world.enrol("ana", "bo", "cy")
    group = group_of(ana, "news", bo, cy)
    ana.must("policy", group, "--remove", "anyone", "--post", "admins")
    stop(*world.nodes), use(world, NEW, world.nodes, [bo]), start(*world.nodes)
    world.order("resume", "--keep-invitations"), world.order("wait")
    cy.command[0] = PREVIOUS
    cy.run("status", timeout=3)
    world.order("offboard", "ana", "--successor", "cy")
    for _ in range(3):
        bo.must("status"), time.sleep(1)
    assert "ana" not in bo.members(group)
    for words in ("send", group, "from a member"), ("remove", group, "cy"):
        answer = bo.run(*words)
        expect("D117", f"a plain member's {words[0]} is refused", answer.code == 3, answer)
    cy.command[0] = NEW
    cy.say(group, "from the heir")
    admins = bo.must("policy", group)[0]["admins"]
    expect("D222", "cy, who was named, is the admin", admins == ["cy"], admins)
    expect("P9", "she has upgraded with no alarm, and is read", not cy.troubles(group) and bo.texts(group)[-1:] == ["from the heir"], cy.troubles(group))


main(scene)
