"""GE2: a deferred succession goes to somebody other than the successor whom the operator named. Needs HAWSER_OLD and HAWSER_PREVIOUS."""
import time

from kit import Phone, expect, main
from shared.remote import NEW, OLD, PREVIOUS, group_of, start, stop, use, world_on


def scene(make):
    world = world_on(make, OLD, shards=1, round_trip_ms=20)
    ana, bo, cy = world.enrol("ana", "bo", "cy")
    group = group_of(ana, "news", bo, cy)
    ana.must("policy", group, "--remove", "anyone", "--post", "admins")
    stop(*world.nodes), use(world, NEW, world.nodes, [bo]), start(*world.nodes)
    world.order("resume", "--keep-invitations"), world.order("wait")
    cy.command[0] = PREVIOUS
    world.order("offboard", "ana", "--successor", "cy")
    for _ in range(3):
        bo.must("status"), time.sleep(1)
    assert "ana" not in bo.members(group)
    world.skip_to(2, 1)
    return world, group, bo, cy


def check(promise, what, bo, group):
    time.sleep(5)
    admins = bo.must("policy", group)[0]["admins"]
    expect(promise, f"{what}: cy, who was named, is the admin", admins == ["cy"], f"admins {admins}, members {bo.members(group)}")


def new_phone(make):
    world, group, bo, cy = scene(make)
    bo.online()
    Phone(world, "cy2").enrol(world.invite("cy", "--recovery").out.strip())
    check("D222", "two days later she replaces her old phone", bo, group)


def ousted(make):
    world, group, bo, cy = scene(make)
    for words in ("remove", group, "cy"), ("send", group, "from a member"):
        answer = bo.run(*words)
        expect("D117", f"a plain member's {words[0]} is refused", answer.code == 3, answer)
    cy.say(group, "from the heir, on the earlier release")
    cy.command[0] = NEW
    bo.online(), cy.must("status")
    check("D117 D222", "two days later a plain member asks to remove her", bo, group)


def control(make):
    world, group, bo, cy = scene(make)
    cy.command[0] = NEW
    bo.online(), cy.must("status")
    check("control", "she upgrades her phone", bo, group)


main(new_phone, ousted, control)
