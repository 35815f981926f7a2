"""HD1 (D2, P17; ops: "slowed by half at most"): once one relay of three lags on a thin link, writes stay at that link's rate, whatever the demand."""

import os
import subprocess
import time

from kit import expect, main, note
from shared.clusters import limit_way_in, lift_limit, log
from shared.commands import collect, spawn
from shared.partitions import only
from shared.remote import group_of, world_on


def story(make, mbit):
    lift_limit()
    subprocess.run("ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)
    world = world_on(make, shards=1, round_trip_ms=int(os.environ.get("RTT", 80)))
    only(*world.nodes[:2])
    ana, ben = world.enrol("ana", "ben")
    group = group_of(ana, "quay", ben)
    line = lambda: os.urandom(4000).hex() + "\n"
    rush = lambda: ana.run("send", group, lines="".join(line() for _ in range(600)), timeout=60, limit=60)
    before = rush()
    note("with sound links, 600 messages of 8 kB take", f"{before.seconds:.1f} s")
    if mbit:
        limit_way_in(world, mbit)
    sender = spawn(ana, "send", group, stdin=subprocess.PIPE)
    collect(sender.stdout)
    for _ in range(450):  # A quiet hour: 80 kB/s.
        sender.stdin.write(line()), sender.stdin.flush(), time.sleep(0.1)
        if "slowed=true" in log(world.nodes[0]):
            break
    sender.stdin.close(), sender.wait()
    after = rush()
    share = len(after.lines) / after.seconds / (600 / before.seconds)
    what = f"south's link carries {mbit} Mbit/s" if mbit else "control: no link is thin"
    expect("D2, P17", f"{what}: east and west take messages at half their rate or more", share > 0.4, f"{len(after.lines)} of 600 in {after.seconds:.1f} s, {share:.0%}")
    note([it[11:19] + it[it.rfind(" "):] for it in log(world.nodes[0]).splitlines() if "pace of writes" in it], world.status())


def thin(make):
    story(make, 0.3)


def control(make):
    story(make, None)


main(thin, control)
