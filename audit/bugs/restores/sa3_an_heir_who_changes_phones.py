"""SA3: a named successor who replaces her phone before any member connects is passed over."""

from common import *


def play(make, connects_between, what):
    world = world_on(make)
    boss, senior, heir = world.enrol("boss", "senior", "heir")
    group = group_of(boss, "quay", senior)
    boss.must("add", group, "heir")
    heir.must("accept", group)
    code = world.invite("heir", "--recovery").out.strip()
    answer = world.admin("offboard", "boss", "--successor", "heir")
    note("offboard exits with", answer.code, answer.error)
    if connects_between:
        senior.say(group, "between")
    Phone(world, "heir-2").enrol(code)
    senior.online()
    senior.say(group, "after")
    within(10, lambda: senior.members(group) == ["heir", "senior"])
    admins = senior.must("show", group)[0]["policy"]["admins"]
    expect("D222, D190", f"{what}: the named successor is the admin", admins == ["heir"], f"admins {admins}, members {senior.members(group)}")


def new_phone(make):
    play(make, False, "she uses her recovery code first")


def control(make):
    play(make, True, "control, a member connects first")


main(new_phone, control)
