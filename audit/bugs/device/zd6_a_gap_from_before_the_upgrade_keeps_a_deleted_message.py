"""ZD6: a gap that release 598afa08 stored is unknown after the upgrade, so no share brings the deletions and edits in it.

Run from the repository's root, with PYTHONPATH=audit/bugs:audit/promises:audit/bugs/device: python3 zd6_a_gap_from_before_the_upgrade_keeps_a_deleted_message.py BIN_DIR [CASE...]
HAWSER_LAST is the folder of that release's programs.
"""

import os
import time
from pathlib import Path

from kit import HAWSER, Phone, expect, main
from shared.people import pair
from xd_kit import held, settle


def upgraded(make, is_old=True):
    world, ana, ben, group = pair(make)
    laptop = Phone(world, "laptop")
    if is_old:
        laptop.command[0] = Path(os.environ["HAWSER_LAST"]) / "hawser"
    laptop.enrol(ana.must("devices", "link", "--no-wait")[0]["code"])
    ana.must("devices", "share", laptop.device)
    settle(laptop, ana)
    mistake, gate = (it["record"] for it in ben.say(group, "mistake", "gate 1"))
    settle(ana, laptop)
    ben.must("delete", group, mistake)
    ben.must("edit", group, gate, "gate 2")
    settle(ana)
    for day in (20, 40, 60):
        world.skip_to(day)
        ben.say(group, f"day {day}")
        settle(ana)
    time.sleep(8)
    settle(laptop, ana, ben, rounds=3)
    assert laptop.troubles(group)
    laptop.command[0] = HAWSER
    settle(laptop, ana)
    ana.must("devices", "share", laptop.device)
    settle(laptop, ana, rounds=3)
    has = held(laptop, group)
    expect("ZD6", ("" if is_old else "control: ") + "sharing again brings the deletion and the edit in a gap", sorted(has) == sorted(held(ana, group)), has)


def control(make):
    upgraded(make, False)


main(control, upgraded)
