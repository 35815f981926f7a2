"""ZD2: once a hole has been filled, the storage limit deletes newer messages and keeps the oldest.

Run from the repository's root, with PYTHONPATH=audit/bugs:audit/promises:audit/bugs/device: python3 zd2_the_limit_deletes_newer_messages_after_a_hole_is_filled.py BIN_DIR [CASE...]
"""

from collections import Counter

from kit import expect, main
from shared.people import pair
from xd_kit import held, link, settle


def hole(make, is_out=True):
    world, ana, ben, group = pair(make)
    laptop = link(ana, "laptop")
    other = ben.create("other", ana)
    settle(laptop, ana)

    def say(to, age, count):
        ben.say(to, *[f"{age} {it} " + "x" * 1000 for it in range(count)])
        settle(ana, laptop)

    say(group, "old", 600)
    say(other, "mid", 100)
    laptop.must("storage", "--limit", "1MB")
    if is_out:
        laptop.must("leave", group)
        settle(ben, ana)
    say(group, "new", 400)
    ana.must("devices", "share", laptop.device)
    settle(laptop, ana)
    kept = Counter(text[:3] for it in (group, other) for text in held(laptop, it))
    is_in_order = not kept["old"] or (kept["mid"], kept["new"]) == (100, 400)
    expect("ZD2", ("" if is_out else "control: ") + "the limit deletes the oldest first", is_in_order, f"of 600 old, 100 mid and 400 new it has {dict(kept)}")


def control(make):
    hole(make, False)


main(control, hole)
