"""ZC1: with a phone whose clock is two minutes fast, a later `unmute` on the laptop is undone, though both are online."""

import time

from kit import expect, main
from shared.people import pair
from zc_kit import link, settle


def story(make, label, ahead_s):
    _, ana, _, group = pair(make)
    laptop = link(ana, "laptop")
    ana.clock.set(ahead_s / 86400)
    settle(laptop, ana)
    ana.must("mute", group)
    time.sleep(5)
    laptop.must("unmute", group)
    settle(ana, laptop)
    muted = [it.must("groups")[0]["muted"] for it in (ana, laptop)]
    expect("ZC1", f"{label}the last unmute holds on both devices", not any(muted), f"muted: {muted}")


def fast_clock(make):
    story(make, "", 120)


def control(make):
    story(make, "control, with right clocks: ", 0)


main(control, fast_clock)
