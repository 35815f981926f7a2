"""ZB4: one Peek or Read from an edge's key, at the highest record number, ends the relay's process. It can do so to each relay in turn.

The control asks for a record that the group has, and for one that is far beyond its head.
"""

from zb_kit import *  # noqa: F403

READ, PEEK = 3, 7


def scene(make, kind, numbers):
    world = cluster(make, THREE, 2).start()
    (ana,), mallory, node = world.enrol("ana"), enrolled(world, "mallory"), world.nodes[0]
    group = bytes.fromhex(ana.must("create", "quay", "mallory")[0]["group"])
    ana.say(group.hex(), *"abcdef")
    edge = Impostor(world, mallory)
    edge.link.request(1, mallory.id, request(OFFERS, {1: [pb({1: ident(group), 2: 3})]}), 2)
    edge.link.drain(1)
    for number in numbers:
        try:
            edge.link.item(bytes([kind, 0]) + group + u64(number) + struct.pack(">I", 1000) + (bytes(5) if kind == READ else b""))
            note("answered with", [len(it) for it in edge.link.drain(1) if it[0] == 38], "bytes")
        except OSError:
            time.sleep(2)
        log = (node.folder / "log").read_text()
        if not expect("SECURITY.md", f"the relay survives a request from record {number}", all(alive(world)), log[log.find("panicked") :][:300] if "panicked" in log else ""):
            return node.kill()


def peek(make):
    scene(make, PEEK, [5, MAX - 1, MAX])


def read(make):
    scene(make, READ, [5, MAX - 1, MAX])


def control(make):
    scene(make, PEEK, [5, 1000])


main(peek, read, control)
