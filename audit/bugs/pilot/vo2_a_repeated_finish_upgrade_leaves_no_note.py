#!/usr/bin/env python3
"""VO2: `finish-upgrade` is interrupted and repeated, as the guide says. It leaves no note, so `status` misses a later rollback (ZA6).

Set HAWSER_LAST. In the control it is not interrupted.
"""

import shutil
import signal
import time

from shared.people import gather
from xw_kit import HAWSER, OLD, THREE, expect, main, note, within


def interrupted_finish(site, label="", interrupts=True):
    site.tool = OLD
    site.found(THREE)
    ana, ben = site.enrol("ana", "ben")
    group = gather(ana, "quay", ben)
    site.tool = HAWSER
    site.stop(*THREE)
    for it in THREE:
        shutil.copytree(site.data(it), site.folder / f"image-{it}")
    site.start(*THREE), site.order("resume", "--keep-invitations"), site.order("wait")
    [site.swap(it, HAWSER) for it in THREE]
    if interrupts:
        finish = site.spawn("finish", [HAWSER, "admin", "--federation", site.federation, "finish-upgrade"])
        while finish.poll() is None and site.metric("east-1", "hawser_cluster_version") < 7:
            finish.send_signal(signal.SIGCONT), time.sleep(0.002), finish.send_signal(signal.SIGSTOP), time.sleep(0.15)
        finish.send_signal(signal.SIGINT), finish.send_signal(signal.SIGCONT)
        assert finish.wait(), "it ended before the interruption"
    note(site.order("finish-upgrade"))
    ana.say(group, "lost")
    site.stop(*THREE, how=signal.SIGKILL)
    for it in THREE:
        shutil.rmtree(site.data(it)), shutil.copytree(site.folder / f"image-{it}", site.data(it))
        site.program[it] = OLD
    site.start(*THREE), site.order("resume", "--cancel-invitations"), time.sleep(3)
    note([it["kind"] for it in ana.troubles(group)])
    expect("D14", f"{label}`admin status` fails", within(5, lambda: site.admin("status").code == 1), site.admin("status"))

def whole_finish(site): interrupted_finish(site, "control: ", False)


main(interrupted_finish, whole_finish)
