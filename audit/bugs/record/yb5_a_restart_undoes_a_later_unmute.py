#!/usr/bin/env python3
"""A linked device that hears of a restart late dates the old group's mute now, and so undoes a later `unmute`."""
from kit import expect, main
from shared.backups import back_up, connect, lose_and_restore
from yb_kit import crew, link, settle


def story(make, is_away):
    world, old, ana, ben = crew(make, "ana", "ben")
    laptop = link(ben, "laptop")
    ben.must("mute", old), settle(ben, laptop, ana)
    back_up(world), lose_and_restore(world), connect(ana, ben)
    new = ana.must("restart", old)[0]["group"]
    settle(ben, *[laptop] * (not is_away))
    ben.must("unmute", new), settle(ben), settle(laptop, ben, rounds=3)
    muted = [next(it["muted"] for it in phone.must("groups") if it["group"] == new) for phone in (ben, laptop)]
    return not any(muted), muted


def laptop_away(make):
    expect("R92 D55", "an unmute of the restarted group stands", *story(make, True))


def control(make):
    expect("R92 D55", "control: the same if the laptop had heard of the restart first", *story(make, False))


main(laptop_away, control)
