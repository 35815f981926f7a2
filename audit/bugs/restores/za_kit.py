"""What the ZA scripts share. Settings are the defaults. `HAWSER_LAST` may name the folder of 598afa08's programs."""
import os
import shutil
import signal
from pathlib import Path

os.environ.setdefault("HAWSER_FOLLOW_CLOCK_LEAPS", "no")

import kit
from kit import THREE, Phone, call, expect, main, note, wait_until, within
from shared.backups import back_up, connect
from shared.clusters import cluster, log
from shared.people import gather

NEW, OLD = kit.HAWSER, Path(os.environ.get("HAWSER_LAST", "")) / "hawser"
HOUR = 1 / 24


def crew(make, regions, *names, shards=1):
    world = cluster(make, regions, shards).start()
    people = world.enrol(*names)
    return world, gather(people[0], "quay", *people[1:]), *people


def lose_every_disk(world, nodes=None):
    """The guide's steps before `admin restore`, but for starting the relays."""
    for node in nodes or world.nodes:
        world.wipe(node)
        for name in "may-found", "await-restore":
            (node.data / name).touch()


def restore(world, **options):
    return world.admin("restore", world.folder / "backup", **options)


def people(phone, group):
    shown = phone.must("show", group)[0]
    return sorted({it["person"] for it in shown["members"] + shown["awaited"]})


def image(world):
    for node in world.nodes:
        node.process.send_signal(signal.SIGSTOP)
    for node in world.nodes:
        node.back_up()
    world.start()


def put_back(world, which=-1):
    for node in world.nodes:
        node.kill()
    for node in world.nodes:
        shutil.rmtree(node.data)
        shutil.copytree(node.old_disks[which], node.data)


def is_told(phone, group):
    return any(it["kind"] == "alarm" and "lost" in it["reason"] for it in phone.read(group, timeout=10))


def old_world(make, regions, shards=1, **settings):
    """A cluster that 598afa08 has founded, with that release's tools."""
    kit.HAWSER = OLD
    return cluster(make, regions, shards, settings).start()


def enrol_with(program, world, *names):
    before, kit.HAWSER = kit.HAWSER, program
    phones = [Phone(world, name) for name in names]
    kit.HAWSER = before
    return [it.enrol(world.invite(it.name).out.strip()) for it in phones]


def upgrade(world, nodes=None):
    kit.HAWSER = NEW
    for node in nodes or world.nodes:
        node.kill()
        node.hawser = NEW
        world.start().order("wait")
