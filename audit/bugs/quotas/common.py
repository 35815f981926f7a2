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


def timeline(phone, group):
    return [(it["kind"], (it.get("text") or it.get("reason") or "")[:60]) for it in phone.read(group, 8)]
