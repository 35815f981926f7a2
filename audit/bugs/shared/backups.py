"""Losing every disk, and restoring a backup."""

from kit import THREE


def crew(make, *names):
    """Three relays, these people, and a group that the first has made of them all."""
    world = make(THREE).start()
    founder, *others = people = world.enrol(*names)
    group = founder.create("quay", *others)
    for it in others:
        it.must("accept", group)
    return world, group, *people


def back_up(world):
    world.order("backup", world.folder / "backup")


def lose_and_restore(world):
    for node in world.nodes:
        world.wipe(node)
        for name in "may-found", "await-restore":
            (node.data / name).touch()
    world.start().order("restore", world.folder / "backup")


def connect(*phones):
    for it in phones:
        it.run("status")


def all_texts(phone):
    return [text for it in phone.run("groups").lines for text in phone.texts(it["group"], timeout=5)]
