#!/usr/bin/env python3
"""`revoke-operators` goes by the clock of the operator's machine alone."""
from common import *


def survivor(make, ahead_s=600):
    world = world_on(make, shards=1, round_trip_ms=0)
    world.relays.clock.set(ahead_s / 86400)
    world.order("renew")
    world.relays.clock.set(0)
    copy = shutil.copytree(world.federation, world.folder / "copy", ignore=shutil.ignore_patterns("nodes", "authority"))
    answer = world.admin("revoke-operators")
    if answer.code:
        note(answer)
        answer = world.admin("revoke-operators")  # "It is safe to interrupt and repeat."
    note(answer)
    old = call([NEW, "admin", "--federation", copy, "--timeout", "8s", "drain", "west-1"], os.environ)
    expect("K26, D28", f"{'' if ahead_s else 'control: '}once it says so, a key that was made {ahead_s} s ahead gives no orders", answer.code or old.code, old)


def lockout(make, ahead_days=365):
    world = world_on(make, shards=1, round_trip_ms=0)
    world.relays.clock.set(ahead_days)
    note(world.admin("revoke-operators"))
    world.relays.clock.set(0)
    note("renew:", world.admin("renew").code)
    answer = world.admin("status")
    expect("K26, D25", f"{'' if ahead_days else 'control: '}after a revocation {ahead_days} days ahead, `renew` leaves a key that works", answer.code == 0, answer if answer.code else "")


def controls(make):
    survivor(make, 0)


def control_of_lockout(make):
    lockout(make, 0)


main(survivor, lockout, controls, control_of_lockout)
