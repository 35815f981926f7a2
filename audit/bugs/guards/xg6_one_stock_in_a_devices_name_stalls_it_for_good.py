"""One empty Stock with the highest batch number, sent in a device's name, stalls its commands for good.

The relays take no later batch, and the device ignores a Shelf with such a number, so its own Stock is never answered.
Here an edge's key sends it, and is then revoked. In the control the batch number is a minute ahead of the clock.
"""

from xg_kit import *  # noqa: F403

from kit import THREE, expect, main, note  # isort: skip
from shared.people import gather  # isort: skip


def stock(make, batch):
    world = make(THREE).start()
    ana, ben = world.enrol("ana", "ben")
    mallory, quay = enrolled(world, "mallory"), gather(ana, "quay", ben)
    edge = Impostor(world, mallory)
    assert edge.is_greeted, "his own device is not served"
    if her := edge.pose_as(ana):
        edge.ask(her, request(STOCK, {1: batch()}))
    # A device that tags nothing can still have this sent in its name, so he sends it as his own too.
    shelves = [it.int(1) for kind, it in edge.ask(mallory.id, request(STOCK, {1: batch()})) if kind == SHELF]
    expect("R173", "no relay shows a number that a device would not believe", all(it < now_ms() + 2**32 for it in shelves), shelves)
    edge.link.close()
    world.order("revoke-edge", "quay-edge")
    for when in "at once", "25 days later":
        answer = ana.run("status")
        expect("R173", f"{when}, ana's `status` succeeds", answer.code == 0, str(answer)[:230])
        answer = ana.run("read", quay)
        expect("R173", "and her `read` does not wait for its timeout", answer.seconds < 8 and not answer.error, str(answer)[:130])
        if when == "at once":
            world.skip_to(25)


def with_the_highest_number(make):
    stock(make, lambda: MAX)


def control_with_a_likely_one(make):
    stock(make, lambda: now_ms() + 60_000)


main(with_the_highest_number, control_with_a_likely_one)
