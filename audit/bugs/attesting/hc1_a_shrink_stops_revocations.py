#!/usr/bin/env python3
"""Between a shrink's change of votes and its signed count, a person cannot revoke her stolen phone, which reads on."""
from common import *


def scene(make, label, change, regions=THREE, **options):
    world = world_on(make, regions=regions, shards=1, round_trip_ms=80, **options)
    ana, bo, cy = world.enrol("ana", "bo", "cy")
    stolen = Phone(world, "stolen").enrol(world.invite("ana", "--another-device").out.strip())
    group = group_of(bo, "ward", ana)
    stolen.run("accept", group)
    change(world, bo, group)
    note("status warns:", warns(world))
    answer = ana.run("devices", "revoke", stolen.device, timeout=12)
    expect("D2, D37", f"{label}: ana can revoke her phone", answer.code == 0, answer)
    answer = bo.run("send", group, "secret")
    expect("D2", f"{label}: control: the cluster takes writes", answer.code == 0, answer)
    expect("P14", f"{label}: the phone reads no more", "secret" not in stolen.run("read", group, "--all").out)
    answer = bo.run("add", group, "cy", timeout=6)
    expect("P14", f"{label}: bo can add cy", answer.code == 0, answer)
    answer = cy.run("status", timeout=6)
    expect("D55", f"{label}: an idle device's status finds a relay", answer.code == 0, answer)


def take_authority_away(world):
    (world.federation / "authority").rename(world.folder / "authority")


def remove_two(world, *_):
    world.order("remove", *(it.name for it in world.nodes[1:]))


def while_history_is_recoded(make):
    """The folder has the authority's key, and the command is left running. The low rate stands for a month of history."""

    def change(world, phone, group):
        (world.folder / "file").write_bytes(os.urandom(20 << 20))
        for _ in range(4):
            phone.must("attach", group, world.folder / "file")
        world.order("wait")
        lost = world.nodes[3:]
        for it in lost:
            it.kill()
        out = world.folder / "remove.log"
        command = [NEW, "admin", "--federation", world.federation, "remove", *(it.name for it in lost)]
        world.children.append(subprocess.Popen(command, stdout=open(out, "w"), stderr=subprocess.STDOUT))
        wait_until(lambda: "the votes have changed" in out.read_text() or world.children[-1].poll() is not None, "the votes change")
        note(out.read_text().splitlines()[-1])
        world.nodes[2].kill()  # One of the three that are left.

    scene(make, "recoding", change, FIVE, settings=dict(archive=dict(presume_lost_s=3, repair_mib_per_s=1)))


def without_the_authority(make):
    scene(make, "no authority", lambda world, *_: (take_authority_away(world), remove_two(world)))


def control(make):
    scene(make, "control: counted", remove_two)


main(while_history_is_recoded, without_the_authority, control)
