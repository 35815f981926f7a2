"""What these scripts share. Run them from the project's root."""
import os, sys, threading, time

sys.path.insert(0, "audit/promises")
from kit import *


def small_disks(make):
    return make(THREE, dict(disk=dict(reserve_mib=16)), disk_mib=160).start()


def fill(world, share=7 / 8):
    """Leaves each relay's own tmpfs that share of its reserve, until `empty`."""
    assert all(os.path.ismount(node.data) for node in world.nodes)

    def keep():
        while world.is_full:
            for node in world.nodes:
                if os.path.ismount(node.data):
                    world.leave_free(node.data, int(16 * MIB * share))
            time.sleep(0.1)

    world.is_full, world.filler = True, threading.Thread(target=keep, daemon=True)
    world.filler.start()
    wait_until(lambda: "disks are full" in world.status(), "the disks are full")
    time.sleep(2)


def empty(world):
    world.is_full = False
    world.filler.join()
    for node in world.nodes:
        world.leave_free(node.data, None)
    time.sleep(2)


def small_quota(make):
    return make(THREE, dict(archive=dict(person_mib_per_day=1))).start()


def use_quota(phone, messages):
    """Eleven of these use up a day's MiB, and leave nothing queued."""
    notes = phone.create("Notes")
    for n in range(messages):
        phone.say(notes, f"{n} " + "x" * 100_000)


def timeline(phone, group):
    return [(it["kind"], (it.get("text") or it.get("reason") or "")[:60]) for it in phone.read(group, 8)]
