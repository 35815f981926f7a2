"""GE5: a silent member of a group of over 256 reads a revocation. The relays are restored, and she adds its owner elsewhere."""
import time

from kit import Phone, expect, main, note
from shared.commands import together
from shared.people import Office
from shared.remote import group_of, power_cut, put_back, snapshot, start, wait_for_operator, world_on


def scene(make, promise, day, declines):
    wait_for_operator()
    world = world_on(make, shards=2, round_trip_ms=20)
    world.skip_to(3, 1)
    ana, ben, boss = world.enrol("ana", "ben", "boss")
    office = Office(world)
    vic = Phone(world, "vic").enrol(office.clerk(boss, "invite", "vic").lines[0]["code"])
    crowd = [(Phone(world, f"p{n}x"), world.invite(f"p{n}x").out.strip()) for n in range(256)]
    together(lambda it: it[0].must("enrol", it[1]), crowd, 8)
    large, small = boss.create("all", ana, vic, *(it for it, _ in crowd)), group_of(ana, "quay", ben)
    ana.read(large), time.sleep(2), snapshot(world.nodes, "backup")
    assert office.clerk(boss, "revoke", "vic", vic.device).code == 0
    boss.say(large, "hello")
    assert "vic" not in ana.members(large)
    if declines:
        process = boss.online()
        ana.must("decline", large), time.sleep(2), ana.must("status"), process.kill()
    power_cut(world), put_back(world.nodes, "backup"), start(*world.nodes)
    world.order("resume", "--cancel-invitations"), world.order("wait")
    world.skip_to(day, 4)
    answer = ana.run("add", small, "vic")
    ana.say(small, "secret"), vic.run("accept", small), note(world.admin("status").error[:60])
    expect(promise, f"day {day}: the phone that she saw revoked reads nothing", not vic.texts(small), f"{vic.texts(small)}, add: {answer}")


def at_once(make):
    scene(make, "control", 3, True)


def sooner(make):
    scene(make, "control", 20, True)


def later(make):
    scene(make, "N61", 36, True)


def control(make):
    scene(make, "control, she stays and so proves the restore", 36, False)


main(at_once, sooner, later, control)
