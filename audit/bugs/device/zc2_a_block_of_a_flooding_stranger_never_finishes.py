"""ZC2: `block` of a stranger whose unfetched flood pauses his direct request waits out its time, and stays queued."""

from kit import expect, main
from shared.people import pair
from zc_kit import directs, settle


def story(make, label, count):
    world, ana, _, _ = pair(make)
    (sam,) = world.enrol("sam")
    sam.say("@ana", "first")
    settle(ana)
    sam.say("@ana", *[f"{it} " + "y" * 15000 for it in range(count)])
    answer = ana.run("block", "sam", timeout=15)
    settle(sam, ana)
    expect("ZC2", f"{label}`block` reports a block that is in force", answer.code == 0, f"{answer}; he sees {directs(sam)}")
    queued = ana.must("status")[0]["queued"]
    expect("ZC2", f"{label}nothing stays queued", queued == 0, f"queued: {queued}")


def flood(make):
    story(make, "", 1200)


def control(make):
    story(make, "control, within the quota: ", 100)


main(control, flood)
