#!/usr/bin/env python3
"""After a `save` that has written nothing, the next `read` starts a disappearing file's lifetime, and the file is erased."""
import os
import time

from kit import expect, main
from yb_kit import crew


def story(make, failure):
    world, group, ana, ben = crew(make, "ana", "ben")
    photo, taken, stick = world.folder / "photo.jpg", world.folder / "taken.jpg", world.folder / "stick"
    photo.write_bytes(os.urandom(2_000_000)), taken.touch(), world.mount(stick, 1)
    ben.must("attach", "--disappear", "3s", group, photo)
    record = ana.must("search", group)[0]["record"]
    first = failure and ana.run("save", group, record, dict(taken=taken, full=stick)[failure]).code
    ana.must("read", group)
    time.sleep(4)
    second = ana.run("save", group, record, world.folder / "saved.jpg")
    gaps = [it for it in ana.read(group) if it["kind"] == "gap"]
    return second.code == 0, f"the first save: {first}; the second: {second}; gaps: {gaps}"


def name_taken(make):
    expect("R56 D63 Q43", "a disappearing file outlasts a save to a name that is taken", *story(make, "taken"))


def disk_full(make):
    expect("R56 D63 Q43", "a disappearing file outlasts a save to a full drive", *story(make, "full"))


def control(make):
    expect("R56 D63 Q43", "control: it outlasts the same read with no save before", *story(make, None))


main(name_taken, disk_full, control)
