#!/usr/bin/env python3
"""WO5: while a cluster awaits a restore, one node's disk is changed as the guide says. That node opens the whole cluster.

In the control the same node is only restarted.
"""

import json
import signal
from concurrent.futures import ThreadPoolExecutor

import kit
from shared.people import gather
from xw_kit import THREE, expect, main, note, within


def story(site, label, how):
    site.found(THREE)
    boss, *crew = phones = site.enrol(*(f"p{n}" for n in range(10)))
    thieves = site.enrol(*(f"stolen{n}" for n in range(8)))
    group = gather(boss, "quay", *crew)
    [site.order("revoke", it.device) for it in thieves]
    site.order("backup", site.folder / "backup")
    site.stop(*THREE, how=signal.SIGKILL)
    for it in THREE:
        site.wipe(it), (site.data(it) / "may-found").touch(), (site.data(it) / "await-restore").touch()
    assert kit.offline(boss, "send", group, "queued").code == 4
    site.start(*THREE), site.order("wait")
    node = "east-1"
    site.wipe(node) if how == "empty" else site.stop(node)
    site.start(node)
    site.order("wait"), within(15, lambda: site.metric(node, "hawser_led_shards"))
    connect = lambda some: [it.name for it, said in zip(some, ThreadPoolExecutor(10).map(lambda it: it.run("status", timeout=5), some)) if not said.code]
    served = connect(phones)
    expect("R135", f"{label}devices wait for the restore", not served, served)
    served = connect(thieves)
    expect("R134", f"{label}phones that were revoked before the backup stay out", not served, served)
    note("p0's group:", [(it["kind"], it.get("reason")) for it in boss.read(group, 2)[-3:]], "; unsent:", boss.must("groups")[0]["unsent"] if served else "-")
    note("phases:", [json.loads(site.get(it, "/status")[1])["phase"] for it in (node, *THREE[1:])])
    answer = site.admin("restore", site.folder / "backup")
    expect("R133", f"{label}the backup is restored", not answer.code, answer if answer.code else "")


def emptied(site): story(site, "", "empty")
def control(site): story(site, "control: ", "restart")


main(emptied, control)
