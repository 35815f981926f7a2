#!/usr/bin/env python3
"""WO3: a cluster that awaits a restore, or is half restored, refuses every device, and all that monitoring reads says that it is well."""

import json
import signal
import time

from xw_kit import HAWSER, THREE, expect, main, note


def look(site, ana, label):
    takes, status = not ana.run("status", timeout=3).code, site.admin("status")
    seen = dict(readyz=site.get("east-1", "/readyz")[0], ready=site.metric("east-1", "hawser_ready"), serving=site.metric("east-1", "hawser_serving"))
    note("phase:", json.loads(site.get("east-1", "/status")[1])["phase"], "; a device is served:", takes)
    expect("Q158", f"{label}/readyz and the metrics say whether devices are taken", takes == (seen == dict(readyz=200, ready=1, serving=1)), seen)
    writes = [it for it in status.out.splitlines() if it.startswith("Writes")]
    expect("Q142", f"{label}`admin status` fails if writes have stopped", takes == (status.code == 0), f"exit {status.code}: {writes}")


def story(site):
    site.found(THREE)
    ana, = site.enrol("ana")
    site.order("backup", site.folder / "backup")
    site.stop(*THREE, how=signal.SIGKILL)
    for it in THREE:
        site.wipe(it), (site.data(it) / "may-found").touch(), (site.data(it) / "await-restore").touch()
    site.start(*THREE), site.order("wait"), look(site, ana, "awaiting: ")
    restore = site.spawn("restore", [HAWSER, "admin", "--federation", site.federation, "restore", site.folder / "backup"])
    # Short runs between stops let the command be killed between its first step and its last.
    while restore.poll() is None and json.loads(site.get("east-1", "/status")[1])["phase"] != "restoring":
        restore.send_signal(signal.SIGCONT), time.sleep(0.001), restore.send_signal(signal.SIGSTOP), time.sleep(0.03)
    restore.kill(), time.sleep(1), look(site, ana, "interrupted: ")
    site.order("restore", site.folder / "backup"), look(site, ana, "control: ")


main(story)
