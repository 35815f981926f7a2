#!/usr/bin/env python3
"""ZA3: after a rollback of over two hours, the lost period that `admin status` gives ends hours too soon.

The guide has the operator revoke again what was revoked "in that period". The control's backup is one hour old.
"""

import re
import time
from datetime import datetime

from za_kit import HOUR, THREE, connect, crew, expect, image, is_told, main, note, put_back, within


def story(make, label, read_h, revoked_h, restored_h):
    world, group, ana, ben, dan = crew(make, THREE, "ana", "ben", "dan")
    image(world)
    world.skip_to(read_h * HOUR, rest=0.5)
    ana.say(group, "lost"), connect(ben)
    world.skip_to(revoked_h * HOUR, rest=1)
    revoked_s = time.time() + revoked_h * 3600
    world.order("revoke", dan.device)
    put_back(world), world.skip_to(restored_h * HOUR, rest=0), world.start()
    time.sleep(3)

    def check(when):
        assert within(10, lambda: world.admin("status").code)
        period = re.search(r"between (\S+) and (\S+)", world.admin("status").error)
        covers = datetime.fromisoformat(period[2]).timestamp() >= revoked_s
        expect("Q154", f"{label}{when}, the period covers the lost revocation", covers, period[0])

    assert is_told(ben, group)
    check("after the first proof")
    world.order("resume", "--cancel-invitations")
    if read_h:
        world.order("acknowledge-rollback"), is_told(ana, group)
        is_raised = within(3, lambda: world.admin("status").code)
        expect("D14", f"{label}one rollback, once acknowledged, is not reported again", not is_raised)
    else:
        assert is_told(ana, group) and is_told(ben, group)
        check("after `resume`, and with every device heard")
        note("the revoked phone:", dan.run("create", "mine"))


def read_soon_after_the_backup(make):
    story(make, "", 0, 1.5, 6)


def read_half_an_hour_after(make):
    story(make, "", 0.5, 1.5, 6)


def control(make):
    story(make, "control: ", 0, 0.7, 1)
    story(make, "control: ", 0.5, 0.7, 1)


main(read_soon_after_the_backup, read_half_an_hour_after, control)
