"""HD2, SD4 (Q155, P11): after an upgrade nothing expires for 31 days, so it refuses disks of the size that either release advised. With the room that it asks for, all goes on."""

import os
import re
import time

from kit import call, expect, main, note
from shared.remote import NEW, OLD, PREVIOUS, reboot, start, stop, use, wait_for_operator, world_on

wait_for_operator()
SETTINGS = dict(
    archive=dict(seal_age_s=1, seal_kib=512, backlog_mib=4),
    disk=dict(reserve_mib=64),
    cluster=dict(snapshot_kib=512, trim_delay_s=1),
    limits=dict(request_kib_per_s=65536),
)


def story(make, program, is_upgraded):
    world = world_on(make, program, shards=1, round_trip_ms=0, settings=SETTINGS, disk_mib=400)
    (ana,) = world.enrol("ana")
    group = ana.create("quay")
    kept = lambda: sum(it.stat().st_size for it in (world.nodes[0].data / "archive").rglob("*") if it.is_file())
    for day in 0, 8, 16, 24, 32, 40, 48, 56, 62:
        world.skip_to(day, rest=2)
        answer = ana.run("send", group, lines=("x" * 100_000 + "\n") * (225 if day == 62 else 300), timeout=40)
        time.sleep(3)
        note(f"day {day}: exit {answer.code}, {kept() >> 20} MiB kept")
        # Each batch is the traffic of the days before it, so this one precedes the upgrade.
        if day == 32 and is_upgraded:
            for node in world.nodes:
                check = call([NEW, "relay", "--check", "--config", node.folder / "relay.toml"], os.environ)
                sizes = re.search(r"about (\d+) MiB more, but the disk has room for (\d+) MiB", check.error)
                expect("Q155", "the upgrade is refused for want of room", check.code != 0 and sizes, check.error)
                # A margin for files, of an eighth of the disk, comes on top.
                world.leave_free(node.data, (64 + 400 // 8 + int(sizes[1]) + 1) << 20)
            stop(*world.nodes), reboot(), use(world, NEW, world.nodes, world.phones), start(*world.nodes)
            world.order("resume", "--keep-invitations"), world.order("wait")
            note(world.status())
        if day == 24:  # Both releases advise a disk of 1.54 times a node's share.
            for node in world.nodes:
                world.leave_free(node.data, (64 << 20) + kept() * 54 // 100)
        if answer.code:
            break
    what = "after an upgrade on day 32" if is_upgraded else "control: with no upgrade"
    expect("Q155, P11", f"{what}, steady traffic goes on", answer.code == 0 and "FULL" not in world.status(), f"day {day}: {answer.error} {world.status()}")
    if answer.code:
        for days in 30, 14:
            world.order("retention", days, "--accept-loss")
            world.skip_to(world.day + 0.2)
            note(f"`retention {days} --accept-loss` leaves {kept() >> 20} MiB")


def from_previous(make):
    story(make, PREVIOUS, True)


def from_old(make):
    story(make, OLD, True)


def control(make):
    story(make, NEW, False)


main(from_previous, from_old, control)
