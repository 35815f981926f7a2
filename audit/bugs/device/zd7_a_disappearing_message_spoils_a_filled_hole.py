"""ZD7: after one disappearing message, a hole's message that is edited meanwhile is refused, and a reaction is lost in silence.

Run from the repository's root, with PYTHONPATH=audit/bugs:audit/promises:audit/bugs/device: python3 zd7_a_disappearing_message_spoils_a_filled_hole.py BIN_DIR [CASE...]
"""

from kit import expect, main
from shared.people import pair
from xd_kit import link, settle


def hole(make, lifetime="1d"):
    world, ana, ben, group = pair(make)
    laptop = link(ana, "laptop")
    ben.must("disappear", group, lifetime)
    ben.say(group, "brief")
    ben.must("disappear", group, "0")
    settle(ana, laptop)
    laptop.must("leave", group)
    settle(ben, ana)
    first, second = (it["record"] for it in ben.say(group, "first", "second"))
    settle(ana)
    ana.must("devices", "share", laptop.device)
    ben.must("edit", group, first, "edited")
    ben.must("react", group, second, "👍")
    settle(laptop, ana, rounds=3)
    has = {it["record"]: it for it in laptop.must("search", group)}
    which = "control: " if lifetime == "0" else ""
    expect("ZD7", f"{which}a message that is edited while its parcel waits arrives", has.get(first, {}).get("text") == "edited")
    expect("ZD7", f"{which}a reaction that the laptop has read is shown", has[second]["reactions"], has[second]["reactions"])


def control(make):
    hole(make, "0")


main(control, hole)
