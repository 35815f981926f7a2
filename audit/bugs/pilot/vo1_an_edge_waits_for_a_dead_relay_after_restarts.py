#!/usr/bin/env python3
"""VO1: an edge whose relays have been restarted in turn waits eight times as long for one that then fails, and holds its devices meanwhile.

In the control no relay was restarted before.
"""

import json
import subprocess
import time

from shared.people import gather
from xw_kit import HAWSER, expect, main, note, sh, within

NODES = ["east-1", "east-2", "east-3", "west-1", "south-1"]


def story(site, label, restarts):
    site.found(NODES, ["east-a"])
    ana, ben = site.enrol("ana", "ben")
    group = gather(ana, "quay", ben)
    edge = lambda: json.loads(site.get("east-a", "/status")[1])
    chat = subprocess.Popen(list(map(str, [*ana.command, "--json", "--timeout", "120s", "send", group])), env=site.environment, text=True, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    site.children.append(chat)
    site.spawn("ben", [*ben.command, "--json", "read", group, "--new", "--follow"])

    def seconds_for(text):
        began = time.time()
        chat.stdin.write(text + "\n"), chat.stdin.flush()
        while text not in site.log("ben") and time.time() < began + 60:
            time.sleep(0.05)
        return round(time.time() - began, 1)
    try:
        assert within(40, lambda: edge()["connections"] == 2), edge()
        for _ in range(restarts):
            assert within(20, lambda: edge()["relay"])
            site.swap(edge()["relay"], HAWSER)
        assert within(40, lambda: edge()["connections"] == 2 and edge()["relay"]), edge()
        before, relay = seconds_for("before"), edge()["relay"]
        sh(f"ip link set {relay} down")
        took = seconds_for("after")
        expect("R31, R33, D2", f"{label}a message crosses within 3 s of the cut of the edge's relay", took < 3, f"{took} s, and {before} s before")
        [note(it[:150]) for it in site.log("east-a").splitlines() if "leaving" in it or "linked" in it]
    finally:
        chat.kill(), chat.wait()


def after_three_restarts(site): story(site, "", 3)
def control(site): story(site, "control: ", 0)


main(after_three_restarts, control)
