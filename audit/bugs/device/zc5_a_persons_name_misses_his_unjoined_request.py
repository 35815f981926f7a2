"""ZC5: `@PERSON` does not find a direct request that the device has not joined, or finds an ended one instead."""

from kit import expect, main
from shared.people import pair
from zc_kit import directs, settle


def two_generations(make, label, count):
    world, ana, _, _ = pair(make)
    (sam,) = world.enrol("sam")
    sam.say("@ana", *[f"{it} " + "y" * 15000 for it in range(count)])
    settle(ana)
    sam.must("leave", "@ana")
    sam.say("@ana", "again")
    settle(ana)
    return ana, sam


def accept(make, label="", count=700):
    ana, _ = two_generations(make, label, count)
    answer = ana.run("accept", "@sam")
    requests = [it for it in ana.must("requests") if it["status"] != "removed"]
    expect("ZC5", f"{label}exit code 3 of `accept @sam` means that nothing was accepted", answer.code == 0 or requests, answer)


def decline(make, label="", count=700):
    ana, sam = two_generations(make, label, count)
    answer = ana.run("decline", "@sam")
    settle(ana, sam)
    left = [it[:2] for it in directs(sam) if it[1] != "ended"]
    expect("ZC5", f"{label}after `decline @sam` has succeeded, no conversation is open", answer.code or not left, f"exit {answer.code}, he has {left}")


def control(make):
    accept(make, "control, within the quota: ", 5)
    decline(make, "control, within the quota: ", 5)


main(control, accept, decline)
